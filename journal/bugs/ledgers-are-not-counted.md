# Ledgers are not counted or bounded, and kill every store

Reports: K5 L4 X7. Harm: crash. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at, by the tester of load, and by the reviewer of security.

**How it showed.** A server with a heap of 256 MB died after 23 million plain overwrites, while `status` said "All is well" and `DATA 0%`. Short connections did it sooner, and so did a token without rights that resolved ids of ever new origins.

**Cause.** Only objects counted as data. A ledger keeps every outcome for an hour or a day, and for as long as any group is down. Even a full cluster logged its denials.

**Fix.** `Heap` now counts *history*, which is ledgers and remembered deletes. History may take a tenth of the heap, plus whatever the objects leave of their half. Beyond that, gateways refuse all writes but deletes before any group hears of them. Five percent later they refuse deletes too, but for those of admins, which stop at seven. Resolves stop last, at ten, but for a few of admins. Nothing is forgotten early, and the refusals end when history expires. The advice on sizing has the ledger in it, and so does the count of a ledger's search indexes.

A group also keeps the ages of its outcomes in its state (`Ages`). Their clock advances only by the time that a majority of the replicas have measured since they saw its last advance, so it may run slow but never fast, and it outlives restarts.

The check of the promises then showed that a token without rights could fill that room with resolves, and so stop everybody's writes for an hour. An identity that may write nothing now has a small ration of resolves and adoptions, which a new connection does not renew. One that may write can still fill the cluster, with history as with data, since Hawser has no quotas.

**Cost.** A cluster whose heap is too small for an hour of its outcomes now refuses writes as `OVERLOADED`, where it used to die. That lasts until outcomes expire, which they do only while all groups are up. Heartbeats have four more levels of fullness. The logged ages change the message `Aged`, the log's commands and the header of a checkpoint.
At the last level only admins could resolve ids, and only a few, which [has been mended](a-full-cluster-lets-outcomes-expire-unasked.md).

**Test.** `BoundedMemoryTest.steadyOverwritesAreRefusedBeforeTheirOutcomesFillTheHeapAndAreTakenAgainOnceThoseExpire` and `theOutcomesOfManyShortConnectionsAreCounted`, which both failed without the fix, as did `LimitsTest.anIdentityThatMayWriteNothingLeavesFewFencesHoweverOftenItConnects`. `DeletedShareTest.sharesThatComeAndGoLeaveNothingInStoresOrGateways` now leaves history out of the bytes that it compares, as the outcomes of its commits must stay. They were never in those bytes before.

**Review.** A second person reran the short forms of two first reproductions on real servers, and neither showed. After 6,010 sessions of a token without rights, the live heap had grown by 3 MB. The run of short connections made only 623 commits on a busy machine, so it came nowhere near the limit. No real server had been run until its outcomes filled its heap. Two gaps showed in the simulation. Both are closed, and their tests in `BoundedMemoryTest` now pass:

- Nothing bounded an admin's deletes and resolves, and in a cluster without tokens everybody is an admin. A thousand scripts that each deleted a key left 501 KB of history in a heap of 256 KB (`theOutcomesOfScriptsThatOnlyDeleteFitInAClusterWithoutTokens`).
- A server measured the age of outcomes anew at each start. One that was restarted every 15 s, with a retention of 20 s, still refused writes after two minutes (`outcomesExpireThoughTheirServerIsRestartedOften`).

`resolvesGoOnAfterTheLastDeleteIsRefusedAndAreBoundedToo` and `outcomesAreKeptForTheirRetentionThoughOneClockIsFastAndServersAreRestarted` attack those two fixes. [Real servers](../runs/0.3.0/small-heaps.md) have since been run at the limit.
The story of steady overwrites has a larger heap now, and [the list of changed tests](../runs/0.3.0/changed-tests.md) says why.

A third person read the logged ages for restarts, new leaders, outages, fast clocks, restores and forces, and found no way to forget an outcome early. Their one story, of power cuts while no gateway is up, passes. Forces and restores were only read.
Three real servers of 256 MB took 34,432 short connections, then refused writes at 60.5%, and lived until the run ended after 640 s. The token without rights added 1 MB in 6,011 sessions.
The last limits did not hold. One writer could use up the room for everybody's resolves, an admin's too, and a burst of ordinary writes could pass that limit on a tiny heap. A token without rights had its ration on every gateway thread and in every group, which by arithmetic could overfill a heap of 2 GB under many groups.
Now a resolve costs an identity more of its ration as memory gets short (`FullHeaps.priceOfFence`), and an admin can always resolve a few. Three tests in `LimitsTest` failed before that. Processes which share an identity then resolved slowly once history was 5% over its limit, until that same mending.
