# A share that has moved serves on when its former group is stopped

Reports: a review. Harm: wrong answer. State: open.

**Found by** the author of the witnesses, and confirmed by a story.

**How it showed.** All volumes were rolled back with no witness in reach, and a share then moved. A process that had seen the lost commit returned. The former group stopped, but the process was sent the share afresh from its new group, without that commit.

**Cause.** A bookmark is about one group's log, and the new group's has lost nothing. A gateway sends a moved share afresh if the former group has no leader, and cannot tell a stopped group from one that is down.

**What is done.** The commit itself is lost at [the edge of the fault model](../../docs/promises.md#the-edge-of-the-fault-model). `status` names the former group and asks for a recovery, which [closes the share](a-recovery-understates-a-rollback.md).

**What is left to try.** To wait for the former group would keep that process's view, but would hold up its share in every ordinary outage, and stop no other process.
The cure is for the stop to reach the directory, which would close every share that has ever left the group. That needs a new command there, and a directory with a leader.

**Test.** `LostHistoryTest.aShareThatHasMovedSinceStopsWithItsFormerGroup` is expected to fail.

**For users.** If most of a group's volumes were rolled back unnoticed and a share has left that group since, a late witness stops only the former group. The share serves on without the lost commits, also to a client that had seen them, until you run the recovery that `status` asks for.
