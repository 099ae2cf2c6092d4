# A last backup

**Status: current.**

## The problem

A commit that was confirmed after a backup was missing after the restore, without a warning. Only stopping every application prevented that, and an operator cannot know that of 3,150 processes.

## Options

- **Gateways refuse.** One with an old copy of the directory would not, and one that is cut off cannot confirm. Attempts that are on their way would still commit.
- **Leaders refuse, by their copy of the directory.** A new leader may have an older copy.
- **Each group logs the order, and its log denies later attempts.** This was chosen. The directory records the order first, so that the cluster finishes it if the command dies, and so that there is one place to undo it.

An attempt that was prepared before the order may still commit. So a group counts as stopped only once it has logged the order and has nothing prepared, and the status then names the groups' highest time. The backup's cut must reach that time:
an open covers the commits that were *confirmed*, and one that is only decided can still be resolved as committed. Last, the command asks the directory's leader that no other order came between.

Orders are numbered by cluster time. With a count, a recovery that lost the directory's last order would leave groups with a number that the next order does not pass. Groups cannot be added meanwhile, as a new one starts open and a share could move there.
Moves between stopped groups do no harm, and go on.

The backup still holds no outcomes. They can be resolved on the old cluster while it is read-only.

## Checks

- `ReadOnlySpell` gives the order amid the simulation's random faults and moves, and demands that no commit lies beyond the time that the status names. By itself it passed 1,100 seeds, half of them harsh.
- Three real servers with ten groups on four busy cores, and 16 threads of transfers between groups: the restored cluster equalled the 2,096 confirmed transfers. With a server paused and killed during the command, and all killed after it, it equalled the 1,707 confirmed ones, and all 16 unknowns resolved as not written.
  The command took 8.4 and 8.5 s, of which the start of its JVM and its connection took the first half. A repeat with the faults took 7.0 s, and a run with 200 MB of data 13.5 s. Both restored exactly the confirmed transfers.
