# After a rightful force, `status` advises giving up what the group has confirmed since

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of [the fix for a rival force](a-forced-old-replica-beats-a-recalled-one.md), which had caused it.

**How it showed.** A group was forced while the server that it had moved to was off, and went on serving. When that server returned, `status` reported two histories, and advised switching the forced servers off. Doing so took a count from 301 to 2.
Also, `force-rejoin` told the operator to restart the applications while the forced leader still waited for that server's answer. A client that was started just then was closed for good.

**Cause.** A survey could not tell a leader that waits from one that serves, and the message named only one of the two choices.

**Fix.** A replica reports whether it waits. Only then does `status` speak of two histories or of the wait, and `force-rejoin` waits with it. The returning server is reported as a stopped replica, as after any force. Where there is a choice, the message and the guide say that either side's commits will be lost.

**Cost.** One more field in a server's report. `force-rejoin` may return two seconds later.

**Test.** In `RivalOfARecalledDrainTest`, `statusDoesNotAdviseGivingUpWhatARightlyForcedGroupHasConfirmed` was the tester's expected failure, and now demands more. `statusSaysThatTheGroupServesOnlyOnceItsForcedLeaderHasAskedTheOthers` has the wait.
