# A server that stalls for two seconds stops a restore or an import

Reports: none. Harm: broken promise. State: fixed.

**Found by** `BackupTest.aRestoreSlowsDownForServersWithLittleMemory`, once, on an overloaded machine.

**How it showed.** The restore ended with "group 1 has no leader that the gateway can reach", and had to be run again.

**Cause.** The gateway says so after two seconds of a group's silence. The restore [slowed down for overload](a-restore-overruns-small-servers.md), but stopped at the first refusal as `UNAVAILABLE`. Why the server was silent is not known, as its log was not kept. Its heap was one [that grows](../decisions/replication/busy-replicas.md#a-heap-that-grows). In three further runs it never waited for memory, and held at most 178 of its 256 MB after a collection.

**Fix.** `BulkWriter` takes that refusal for overload too, and tries the transaction again once a second, up to ten times. A refused transaction has written nothing.

**Cost.** A job whose cluster is gone stops ten seconds later. After an outage it keeps half as many transactions in flight.

**Test.** `BulkWriterTest.aJobOutlastsAShortOutageAndCommitsEachTransactionOnce`, which fails without the fix.
