# Ledgers are not counted or bounded, and kill every store

Reports: K5 L4 X7. Harm: crash. State: partly fixed.

**How it showed.** A server with a heap of 256 MB died after 23 million plain overwrites, while `status` said "All is well" and `DATA 0%`. Short connections did it sooner, and so did a token without rights that resolved ids of ever new origins.

**Cause.** Only objects counted as data. A ledger keeps every outcome for an hour or a day, and for as long as any group is down. Even a full cluster logged its denials.

**Fix.** `Heap` now counts *history*, which is ledgers and remembered deletes. History may take a tenth of the heap, plus whatever the objects leave of their half. Beyond that, gateways refuse all writes but deletes before any group hears of them. Five percent later they refuse deletes and resolves too, except from admins. Nothing is forgotten early, and the refusals end when history expires. The advice on sizing has the ledger in it.

The check of the promises then showed that a token without rights could fill that room with resolves, and so stop everybody's writes for an hour. An identity that may write nothing now has a small ration of resolves and adoptions, which a new connection does not renew. One that may write can still fill the cluster, with history as with data, since Hawser has no quotas.

**Cost.** A cluster whose heap is too small for an hour of its outcomes now refuses writes as `OVERLOADED`, where it used to die. That lasts until outcomes expire, which they do only while all groups are up. Heartbeats have two more levels of fullness.

**Test.** `BoundedMemoryTest.steadyOverwritesAreRefusedBeforeTheirOutcomesFillTheHeapAndAreTakenAgainOnceThoseExpire` and `theOutcomesOfManyShortConnectionsAreCounted`, which both failed without the fix, as did `LimitsTest.anIdentityThatMayWriteNothingLeavesFewFencesHoweverOftenItConnects`. `DeletedShareTest.sharesThatComeAndGoLeaveNothingInStoresOrGateways` now leaves history out of the bytes that it compares, as the outcomes of its commits must stay. They were never in those bytes before.

**Review.** A second person reran the short forms of two first reproductions on real servers, and neither showed. After 6,010 sessions of a token without rights, the live heap had grown by 3 MB. The run of short connections made only 623 commits on a busy machine, so it came nowhere near the limit. No real server has been run until its outcomes filled its heap. Two gaps showed in the simulation, and each has an expected failure in `BoundedMemoryTest`:

- Nothing bounds an admin's deletes and resolves, and in a cluster without tokens everybody is an admin. A thousand scripts that each deleted a key left 501 KB of history in a heap of 256 KB (`theOutcomesOfScriptsThatOnlyDeleteFitInAClusterWithoutTokens`). Try a last level that refuses admins too.
- A server measures the age of outcomes anew at each start. One that was restarted every 15 s, with a retention of 20 s, still refused writes after two minutes (`outcomesExpireThoughTheirServerIsRestartedOften`). Try keeping the ages in the group's state.

**For users.** The outcomes of admins' deletes and resolves (everybody's, in a cluster without tokens) can still fill a heap, and outcomes do not expire while a group's servers are restarted more often than outcomes are kept, so writes may stay refused.
