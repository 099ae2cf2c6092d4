# Keeping a port in one group

**Status: current.** It adds to [placement](placement.md) and [splitting](../host/one-log-splitting.md).

## The problem

Shares were dealt out by their names. With four ports' worth of shares, all 160 berths went to group 1, and only 1.4% of the consoles used one group. Every gateway followed the group of the hot berth, whose stalls reached every view. In the simulation a view of two groups takes 11.8 ms and a commit on two 16.2, against 8.9 within one.
With each berth beside its yards, 99% of the consoles use one group. The cluster cannot know that from names, and it knows nothing of a share's use when it creates it.

The splitter had the same blind spot. It saw only what commits together, and a console opens a berth that it never writes.

## What was chosen

**A colocation is a name, up to eight patterns, and a group,** in the directory. One rule does all the work: the directory's leader moves a share that is not in its colocation's group, eight at a time. That covers the first order, a change of group, a share that was created while the group was lost, a merge that was called off, and a crash in any of them.
No answer rests on a colocation. So a unique index, on which answers do rest, simply overrules it.

**The splitter cuts between units,** which are whole colocations and single other shares. `BeginSplit` gives the leaving colocations their new group in the same command, so new shares follow at once.

**The splitter asks the gateways what is open together,** once a group has been strained for half of its patience. Each session is a tie in the graph. If all sessions spanned the cut, that would count as half of the group's load, which cancels the gain of a perfect split. If no such cut brings relief, it searches again without the sessions, so no split is lost that would have happened before.

## What was weighed against it

None of these was built.

| Option | Why not |
|---|---|
| The first part of a name is the port | It moves the shares of every cluster that has `yard/…` and `berth/…` into just the wrong groups |
| No stored group: a new share joins the oldest that matches | Each creation scans, and while shares move there is no one answer |
| Refuse patterns that could overlap | `*/north/*` and `*/south/*` could, and are what people write. An order is refused only if an existing share has an owner, and otherwise the older wins |
| Infer what is open together from the commits of one process | It needs no message, but misses just the shares that are only read |
| Create a share in its group though that is lost | It would be unusable, which [was a bug](../../bugs/a-new-share-goes-to-a-lost-group.md) |

## Costs and gaps

- A colocation that outgrows a leader does not split. `status` says so, and an operator must divide it.
- A backup has the patterns and not the groups, which took backup format 5. A restore places each colocation as one unit, [by its size](../../bugs/a-restore-misplaces-colocations.md).
- A move that is called off is tried again after a minute, for ever. Until it succeeds, the status is not settled.
- The gain has not been measured on many machines. `bench peak --ports N` is for that.
