# A learner that is added again in the same term never catches up

Reports: R12. Harm: hang. State: fixed.

**Found by** the reviewer of replication.

**How it showed.** In a storm, a move stayed open until the leader's next checkpoint. The learner installed a checkpoint, and answered every further offer with a mismatch.

**Cause.** A late acknowledgement from the server's earlier membership made the library ask for a checkpoint. The offer carried a beat that began after that checkpoint, which the learner could never match.

**Fix.** `Follower` offers only a checkpoint that includes the beginning of its beat, and has a newer one written if need be.

**Cost.** None.

**Test.** `MovingTest.aLearnerThatIsAddedAgainCatchesUpThoughAnOldAcknowledgementComesLate`, which failed before the fix. It takes the place of the seed, which tells another story since the messages changed.

**Review.** A second person read the change, and found no fault. 4,000 new seeds of each kind of storm ended with a leader and with every replica caught up.
