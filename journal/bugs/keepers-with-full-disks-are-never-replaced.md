# Time keepers whose disks were full were never replaced

Reports: none. Harm: hang. State: fixed.

**Found by** a tester of several groups.

**How it showed.** The disks of two of three keepers were full. Every group had a leader and four stores were sound, but every commit was refused.

**Cause.** A keeper that cannot save its time stops answering. The choice of keepers asked only whether heartbeats came.

**Fix.** The choice asks whether a store can write its disk. `status` asks the same when it judges whether the keepers are settled.

**Cost.** A store that is shutting down gives up its place as a keeper a moment earlier.

**Test.** `KeepersTest.soAreThoseThatCannotWriteTheirDisks`.
