# Remembered deletes overrun a heap that is called full

Reports: X8 K29. Harm: crash. State: partly fixed.

**How it showed.** Each commit deleted 2,000 objects with long keys, and put as many under new keys. The server said that it was full, took every commit all the same, and died after 23 s.

**Cause.** A full cluster takes commits that do not grow the objects, but each delete is remembered with its key for 60 s.

**Fix.** Remembered deletes are history, and fall under [its limit](ledgers-are-not-counted.md). A gateway that is short of memory forgets its own at once, which only costs a late client a fresh copy. We first charged the delete in the rehearsal, as the report suggests. That refused every move of an object on a full cluster, which the documents allow, so we dropped it.

**Cost.** As for ledgers.

**Test.** `BoundedMemoryTest.deletesThatAreRememberedFit`, which had 10 MB live in a heap of 8 MB before the fix.

**Review.** A second person reran the first reproduction on a real server of 512 MB, on a very busy machine, and **it still shows**. The server died of `OutOfMemoryError` in three of four runs, after about 90 commits. The only change to the reproduction was to confirm its open, as the protocol now demands.

Two more runs also sampled the live heap, and their servers lived. At 512 MB, writes were refused from 61% on, with 334 MB live. At 2 GB, up to 1,450 MB were live, and nothing had been refused when the run ended. So the limit works, but it seems to leave the collector too little room: history alone may take 60% of the heap, and logs, feeds and commits in progress come on top. No dying heap was examined. Try a lower limit for history, and judge it on real servers. The account also leaves out that a server's own gateway has a copy of the deletes.

`BoundedMemoryTest.deletesThatAreRememberedLeaveAThirdOfTheHeapToTheCollector` is expected to fail, with 71% live. The simulation has no collector, so that third is an estimate.

**For users.** Deleting hundreds of megabytes of keys within a minute can still make a server with a small heap run out of memory (seen at 512 MB).
