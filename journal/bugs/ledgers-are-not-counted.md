# Ledgers are not counted or bounded, and kill every store

Reports: K5 L4 X7. Harm: crash. State: fixed.

**How it showed.** A server with a heap of 256 MB died after 23 million plain overwrites, while `status` said "All is well" and `DATA 0%`. Short connections did it sooner, and so did a token without rights that resolved ids of ever new origins.

**Cause.** Only objects counted as data. A ledger keeps every outcome for an hour or a day, and for as long as any group is down. Even a full cluster logged its denials.

**Fix.** `Heap` now counts *history*, which is ledgers and remembered deletes. History may take a tenth of the heap, plus whatever the objects leave of their half. Beyond that, gateways refuse all writes but deletes before any group hears of them. Five percent later they refuse deletes and resolves too, except from admins. Nothing is forgotten early, and the refusals end when history expires. The advice on sizing has the ledger in it.

The check of the promises then showed that a token without rights could fill that room with resolves, and so stop everybody's writes for an hour. An identity that may write nothing now has a small ration of resolves and adoptions, which a new connection does not renew. One that may write can still fill the cluster, with history as with data, since Hawser has no quotas.

**Cost.** A cluster whose heap is too small for an hour of its outcomes now refuses writes as `OVERLOADED`, where it used to die. That lasts until outcomes expire, which they do only while all groups are up. Heartbeats have two more levels of fullness.

**Test.** `BoundedMemoryTest.steadyOverwritesAreRefusedBeforeTheirOutcomesFillTheHeapAndAreTakenAgainOnceThoseExpire` and `theOutcomesOfManyShortConnectionsAreCounted`, which both failed without the fix, as did `LimitsTest.anIdentityThatMayWriteNothingLeavesFewFencesHoweverOftenItConnects`. `DeletedShareTest.sharesThatComeAndGoLeaveNothingInStoresOrGateways` now leaves history out of the bytes that it compares, as the outcomes of its commits must stay. They were never in those bytes before.
