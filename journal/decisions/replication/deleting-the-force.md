# Deleting the force

**Status: current.**

**The problem.** `force-rejoin` made a second history under the old identity, so every part had to tell the two apart. About 25 bug pages have a force in their title, one of them with a loss still open, and [eleven storms](../../runs/0.3.0/last-seeds.md) failed through it. An offline `hawser recover` with a new cluster id takes its place.

**What went.** The first commit removes 3,121 lines of the product and adds 675, of which 276 replay old records. It removes 3,656 lines of tests and adds 229, and removes 296 of the simulation and the drill. [The changed tests](../../changed-tests/force.md) are listed.

## What looked like the force's, and stays

Each of these also protects against old disks.

| Piece | Now |
|---|---|
| `Salvage` set a share aside, or looked for a copy, if a log lacked a move that the directory knew | The directory is a witness like any other. The leader turns attempts on that share away, proves that it leads, and stops its group. |
| Freeing a sealed copy only on the target's own word | It stays, with two smaller messages. |
| Three grades of doubt about a leader that lacks the directory's floor | One rule: it stops once it has proved that it leads. Only a force could make such a leader rightful. |
| Outlived replicas, `Compare`, rival histories of the directory, `Adopt`, `KnownVersions`, `movedIn`, the floor's term | Unchanged. |

Leaders no longer tell the directory of moves and deletions that it has lost. Without a force it can lose them only if every server that had its later versions is rolled back or away, and such a server stops the cluster when it returns.

## Old folders

Format 5 logs commands and replays them, so their rules had to stay. They are in two classes named `PastForces`. An era now begins with a new tag that has no term, so no later leap in terms can pass for a force.

- **A wrong guess:** that the commands could be skipped. `RecallMoves` also raced with `EndMove` at the end of ordinary moves, and each of them takes a version of the directory.
- **Three traces of a past force still count.** A server that was off since before it must stop neither a group (`excuse`) nor the directory (`History.forces`). Notes of deletions hold versions with the count of forces in their high bits. And a share that a force has lost stays unavailable without stopping its group.
- **A folder in the middle of a force is refused unchanged.** Finishing the changeover would have kept `Changeover`, `LeftBehind` and the recalls. A data group whose forced leader had not yet checked its moves shows that only in its log, so it stops when it has a leader.

## What it costs

- Healthy groups stop for a recovery too.
- A source that is rolled back unnoticed, while the directory has yet to hear that its move has ended, can confirm commits until the directory does. That was so before, unless somebody forced it. It lies beyond the fault model, so no seeded act replaces `ForcedMoves`.
- Removing a few random draws gave every story another course. Three changed their result, and none because of the force. Two of them fail on 0.3.0 for a quarter to a third of their seeds, which led to [a fix](../../bugs/like-writers-count-as-slow.md).

## Seeds

On the commit that deletes the force, the storms 7000588, 7046424 and 7000793 pass in all five kinds. So do all 60,000 seeds from 7000000 of the kind that had failed, which no longer forces, and 4,000 new seeds from 8100000 in each kind.
In the simulation, so do 1,000 plain seeds from 6900000, and 999 of 1,000 harsh ones from 1100400000.
In seed 1100400599, `delete(name)` spared a new share of that name once more than the oracle allows. That is a safe refusal, in code that this change does not touch, and it was not traced further.
