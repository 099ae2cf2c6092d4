# Tests changed by tidying

**Second reading, in [the ninth check](../runs/0.4.0/checking-the-promises-9.md).** As strict. Only names and signatures changed.

No test was removed, and no assertion, limit or seed changed. See [tidying](../decisions/build/tidying.md).

| Test | Change |
|---|---|
| `RaftTest.aCandidateLearnsTheTermOfAVoterThatRefusesItsPreVote`, `RejoiningTest.theVoteOfAReplicaThatStartedAfterThePreVoteDoesNotCompleteAnElection` | Their names said `Poll` |
| `CostlyAttemptsTest` | Passes the empty list that a deleted constructor of `ToGroup.Check` passed for it |
| Tests and harnesses that call `Paths`, or name a floor, a round or `ClusterClock.witness` | They follow the moves and renames |
| `ArchitectureTest.eachMailboxHasARuleForEveryKindOfItsMessages` | New |
