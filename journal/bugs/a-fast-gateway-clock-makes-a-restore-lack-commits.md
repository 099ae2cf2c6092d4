# A gateway's fast clock makes a restore lack commits

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** The backup's gateway was 15 s fast. After the backup had stopped, `restore --at` accepted a moment 8 s later, and lacked a commit of it.

**Cause.** Gateways dated the increments, while leaders stamp the commits. [An earlier fix](a-restore-goes-by-the-backups-clock.md) had judged that the leaders' clocks would gain little.

**Fix.** From version 9 each leader tells its time of day from before the batch that it logs for the question. The increment gets the earliest of these. A search for a time of day now reads on to the end of the logs, and refuses one that has come twice, naming both cluster times.

Increments that were logged with servers of 0.4.0 keep the gateway's dates. And no backup can know of a clock that goes back after the backup has stopped.

**Cost.** A new form of one message between servers. `restore --at` with a time of day reads all later logs up to the next gap.

**Test.** `FollowingTest.incrementsAreDatedByTheSlowestLeaderAndNotByTheGateway`, and `ExactMomentsTest.aTimeOfDayThatHasComeTwiceIsRefusedWithBothItsClusterTimes`.
