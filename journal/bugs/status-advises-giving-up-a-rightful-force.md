# After a rightful force, `status` advises giving up what the group has confirmed since

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of [the fix for a rival force](a-forced-old-replica-beats-a-recalled-one.md), which had caused it.

**How it showed.** A group was forced while the server that it had moved to was off, and went on serving. When that server returned, `status` reported two histories, and advised switching the forced servers off. Doing so took a count from 301 to 2.
Also, `force-rejoin` told the operator to restart the applications while the forced leader still waited for that server's answer. A client that was started just then was closed for good.

**Cause.** A survey could not tell a leader that waits from one that serves, and the message named only one of the two choices.

**Fix.** A replica reports whether it waits. Only then does `status` speak of two histories or of the wait, and `force-rejoin` waits with it. The returning server is reported as a stopped replica, as after any force. Where there is a choice, the message and the guide say that either side's commits will be lost.

**Cost.** One more field in a server's report. `force-rejoin` may return two seconds later.

**Test.** In `RivalOfARecalledDrainTest`, `statusDoesNotAdviseGivingUpWhatARightlyForcedGroupHasConfirmed` was the tester's expected failure, and now demands more. `statusSaysThatTheGroupServesOnlyOnceItsForcedLeaderHasAskedTheOthers` has the wait.

**Review.** A tester ran the first case twice on seven real servers. When the server returned, `status` reported only its stopped replica, and the count stayed at 301. One run went on to follow the old advice, which nothing gave any more, and that still took the count to 2.
On four servers, a rightful force of the directory and a group kept its later commit too. In all three runs `force-rejoin` reported the wait before it returned, and a client that was started afterwards read and committed.
The other run of the first case paused the leader, which changed nothing, and then restarted both forced servers while the stopped replica still had its folder. The group then had no leader, as before this fix, and `status` spoke of two histories and refused a force, but advised neither side.
Emptying the returned server and forcing again brought back 301. The tester only read the change and its two tests.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
