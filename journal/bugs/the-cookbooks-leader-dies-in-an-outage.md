# The cookbook's leader died in an outage

Reports: none. Harm: crash. State: fixed.

**Found by** a tester of the Java client.

**How it showed.** An outage began between a commit's verdict and the frame that shows it. `CommittedNotInViewException` then ended the loop of a third of the planners.

**Cause.** The recipe caught `HawserException`, which that exception is not, on purpose. The work queue's recipe also read its jobs outside its `try`.

**Fix.** Both recipes catch and log every failure of a round.

**Cost.** None.

**Test.** `WorkersTest.aLeaderOutlivesAnyFailureOfARound` and `aWorkerOutlivesAFailureToListTheJobs`.
