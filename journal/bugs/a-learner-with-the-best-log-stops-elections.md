# One cut and one crash during a move stop a group for ever

Reports: R6. Harm: hang. State: fixed.

**Found by** the reviewer of replication.

**How it showed.** A leader was cut off as it appended the promotion of a learner. The next leader's first entry reached only that learner, and the leader crashed. With all servers up, nobody was elected again.

**Cause.** The old leader needed all four votes, as one voter was rejoining. The learner had the best log, so it refused, but it never stood.

**Fix.** A replica that is no voter by its own log *abstains*, if the candidate's log has reached the entry that set its members, and all that it knows to be committed. It first takes the term durably.
That counts towards "all agree", but not towards the library's majority. What the learner holds beyond that it acknowledged without a vote, so a majority of the voters has whatever of it was committed.

**Cost.** One new message between replicas. The argument is not in the model.

**Test.** `MovingTest.aLearnerWithTheBestLogDoesNotStopEveryElection`, the first reproduction, which failed before the fix.

**Review.** A second person went through the argument for abstaining, with a promotion that is not committed and with a replica that was removed, and found no hole. 4,000 new seeds of each kind of storm ended with a leader and with every replica caught up.
