# An order that rests on no clock

**Status: current,** but [leaders now run the rounds](leaders-rounds.md), against a bounded number of the stores.

## The problem

A gateway that lacked a majority of the stores went on after a second with the groups that it reached, its *side*. Between two sides only the clocks ordered commits. Three stories were expected to fail for that. About 470 lines of warnings, trust and floors kept views from showing the wrong order, and they held views still beside a far server.
Waiting for the majority was not enough. Each server took the set of stores from its own copy of the directory, so with four stores added on one side of a cut both sides had one. And a store that started waited a second for the others, and then guessed the time by the time of day.

## What was chosen

[The design](../../../docs/several-groups.md#why-times-follow-real-time) has the rules. Rounds never give up. The set of stores has a version that the data groups log. With one group the set is empty. A store counts only after a proof.

## Changing the set

The options were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| One store at a time, as in Raft, with the version in each answer | A store that is rolled back forgets the version too. With {A, B, C, D} growing by X, a time told to A, B and X is missed by A, C and D once A has caught up from C and D in the old version. |
| Joint majorities, with the change ended by a round | Safe, but a change then needs the old majority. With three replicas, an operator who adds a fourth store to replace a dead one, and loses that too, could remove neither, though every group is healthy. Growing from one group would also need a second mechanism. |
| **Joint majorities, with the change logged in every group** | It needs a leader in every group. But it asks nothing of the old members, and growth from one group is just the change from the empty set. |

So it is the groups that name the version, in their votes, and not the stores. A lane that is behind would otherwise stall at each change until its copy of the directory came, for no gain in safety. Groups log the version half a second after the directory, so gateways have as a rule heard by then.
Joint majorities would allow any change at once. One store at a time keeps the two majorities nearly the same, and takes about 0.8 s for each.

No change begins beside a group without a leader, as it could not end, and a new store that then died would stop the rounds. Nor is a running store dropped if that would leave half of the set dead.

An order to grow can fail after the set has been filled. The set is then emptied again, or a cluster with one group would need its other stores for ever.

## A store that starts

The first plan kept the old rule, that a store counts once it has seen the clocks of half of the others. That has two holes.

- The others may have lost their disks too. So only stores that count are believed outright.
- A store can answer a round, lose its disk, and catch up from a second store just before the same round reaches that. The lane then counts two answers, of which one is forgotten. Epochs close this, at the cost of one more round for each lane after a restart.

Allowing for bad disks on any minority of the stores would stop five stores after a cold start with one of them dead, though most groups could serve. The bound from the layout is lower: no more replicas are bad than a minority of each group. With the default groups that is at most a third of the stores.
Asking the groups needs no such bound and no wait for the clock, and is what nearly every start does. It cannot be the only way, since beside a lost group each restart would cost a store for good.

## What it costs

- Nothing commits while half of the stores are away. Where every group has a replica on every store, the groups were down anyway. Four stores in three zones no longer survive the loss of the larger zone.
- A new cluster commits only once all its groups have leaders, as blank stores cannot tell a founding from lost disks.
- Beside a lost group the set stands still, so `remove` does not finish and a new store does not count.
- An idle lane has one round a second, so that `/ready` is true before a call finds out.

## What the tests found

- The first `Relay` dropped the messages across its cuts, and chose the sides at random. The planted trap of a gateway that has not heard of the second group survived 400 seeds. Now the cut holds messages back, and parts one process's gateway and leader from the rest. Trap 79 then failed five of the first six seeds that grow.
  Either half of the defence alone stalls such a gateway at its first attempt, so traps 80 and 81 have stories of their own.
- A recovered cluster numbers its sets afresh, while its groups kept the old version and would have turned back every attempt. That was found by reading the recovery.
- With commits quicker in one group, `BoundedMemoryTest` showed that copies which chase a writer took their turns in no order, and that one hub could lose them all. The oldest now goes first.
