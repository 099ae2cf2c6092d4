# A fetch sees half of a commit after a change of leader

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a stress check, by reading, and then shown on real servers.

**Cause.** `Leader.stop` stopped its parts one by one, and missed the queue of large answers. Those then took a pledge, which reaches 25 ms beyond the applied state, into the next leader's commits. The feed's timer was not stopped either.

**Fix.** All parts of a leader share one `TermLoop`, which runs nothing after the term. A `stopped` flag in the one place also cured it, but the next timer would be forgotten too. Two invariants are always on: a former leader sends nothing, and no pledge rests on another leader's batch.

**Test.** `FormerLeaderTest` and `PledgesTest.noPledgeRestsOnAnotherLeadersBatch`. The [simulation finds it](../decisions/store/leaders-term.md) too.
