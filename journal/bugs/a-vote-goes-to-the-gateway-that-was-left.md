# A vote goes to the gateway that the process has left

Reports: none. Harm: broken promise. State: fixed.

**Found by** the simulation.

**How it showed.** Harsh seed 1035000735 failed at commit 6cc8859c with "waited for 26 commits of 3 processes". A process changed its gateway in the middle of a commit, and heard the verdict 0.3 s late, while its rivals went on committing.

**Cause.** A leader answered only the last lane that had sent it an attempt. The group had just got a new leader, so the old gateway repeated its part, half a millisecond after the new one had sent its own.
The vote went to the old gateway, and the new one had to ask again.

**Fix.** A leader answers every lane that has asked. Checks and fences already did, and a request for a turn has a new number in each session.

**Cost.** One more message for each further lane.

**Test.** `RepeatedPartTest.aRepeatByTheGatewayThatAProcessHasLeftDoesNotTakeTheVoteFromItsNewOne`, which failed before the fix. The seed passes at that commit with this fix alone.

**Review.** A tester read the change and found nothing: a request lists each lane once, and only until it is answered. The race was not provoked on real processes.
