# A share that has moved serves on when its former group is stopped

Reports: a review. Harm: wrong answer. State: fixed.

**Found by** the author of the witnesses, and confirmed by a story.

**How it showed.** All volumes were rolled back with no witness in reach, and a share then moved. A process that had seen the lost commit returned. The former group stopped, but the process was sent the share afresh from its new group, without that commit.

**Cause.** A bookmark is about one group's log, and the new group's has lost nothing. A gateway sends a moved share afresh if the former group has no leader, and cannot tell a stopped group from one that is down.

**Fix.** A store's heartbeat names the groups that it has stopped for lost commits, from the notes on its disk. If any share may have left such a group, every server that hears this ends its sessions and serves only operators (`ForkedGroups`). The heartbeat arrives before the group counts as leaderless, so the witness keeps its view.
The commit itself is lost at [the edge of the fault model](../../docs/promises.md#the-edge-of-the-fault-model), and a recovery [closes the share](a-recovery-understates-a-rollback.md).

**Other options.**

- Waiting for the former group would hold the share up in every ordinary outage, and stop no other process.
- A command in the directory could close just those shares. It needs a directory with a leader, whose volumes were rolled back too.
- Stopping the other groups would mark their logs as unsound, so a recovery would name more losses than there are.

The price is that unaffected shares close too. The recovery that must follow stops them anyway. A gateway that starts while no replica of the stopped group is in reach has no witness in reach, and serves.

**Test.** `LostHistoryTest.aShareThatHasMovedSinceStopsWithItsFormerGroup`.
