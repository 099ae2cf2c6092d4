# A commit across groups is dated after the outage that follows it

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the clients.

**How it showed.** The servers froze for 2 s just after a move had been confirmed. A snapshot of a moment within the freeze lacked the move.

**Cause.** Such a commit is confirmed once all its groups have voted. It was stamped with the batch that logged its decision, which comes later.

**Fix.** A vote is logged with its time of day, which checkpoints keep. The commit's stamp is that, plus the cluster time from the group's proposal to the commit's time, and never later than the decision. The vote's own time of day would not do: if another group voted only after an outage, a moment within that outage would take in the commit, and all others before it.
The search for a time of day now goes by the records' stamps, and not only by their batches'.

**Cost.** Eight bytes in the log for each vote. The history's thread reads each record's stamp as it writes it, which was not measured. A group whose proposal was the lower can stamp the commit later than its last vote, by the margin of the higher proposal.

**Test.** `WholeHistoryTest.aCommitAcrossGroupsIsNotDatedAfterTheOutageThatPutsOffItsDecision`.
