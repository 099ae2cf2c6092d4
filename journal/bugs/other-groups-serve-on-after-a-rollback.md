# Other groups serve on after a rollback has been noticed

Reports: K9. Harm: wrong answer. State: fixed.

**Found by** a review of the journal.

**How it showed.** All volumes were put back, and a client that had seen more of one group stopped that group. A second group on the same volumes had no witness, and went on serving without its commits.

**Cause.** Gateways closed only if a share had left the stopped group.

**Fix.** They also close if any other group with shares has a replica on one of its stores. Those groups' replicas run on, so a recovery finds their logs as they were.

**Cost.** A group that lost nothing in the rollback is closed too, until `hawser recover`, which the stopped group needs anyway.

**Test.** `RecoverTest.aRollbackThatOneGroupHasNoticedClosesTheOthersOnItsVolumes`.
