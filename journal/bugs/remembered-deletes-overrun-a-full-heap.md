# Remembered deletes overrun a heap that is called full

Reports: X8 K29. Harm: crash. State: fixed.

**Found by** the reviewer of security, and by the reviewer who gathered what the project knew or had hinted at.

**How it showed.** Each commit deleted 2,000 objects with long keys, and put as many under new keys. The server said that it was full, took every commit all the same, and died after 23 s.

**Cause.** A full cluster takes commits that do not grow the objects, but each delete is remembered with its key for 60 s.

**Fix.** Remembered deletes are history, and fall under [its limit](ledgers-are-not-counted.md). A gateway that is short of memory forgets its own at once, which only costs a late client a fresh copy. We first charged the delete in the rehearsal, as the report suggests. That refused every move of an object on a full cluster, which the documents allow, so we dropped it.

A dump of a dying heap then showed the rest. The server's own gateway had fallen off the feed, and was copying the share again with all its deletes. That copy could not keep up with the writer, 90 MB of entries waited for it uncounted, and the leader kept an old tree of deletes alive.
Now deletes count twice, copies for gateways leave them out while any heap is short, and the entries that wait for a copy count against the gateway's room, and are dropped when that is overdrawn.

**Cost.** As for ledgers. Half as many deletes fit into a minute. While memory is short, a client that is behind a gateway's new copy needs a fresh copy itself.

**Test.** `BoundedMemoryTest.deletesThatAreRememberedFit` (10 MB live in a heap of 8 MB before the fix), `deletesThatAreRememberedLeaveAThirdOfTheHeapToTheCollector` and `aGatewayOfAClusterThatIsShortOfMemoryIsNotSentTheRememberedDeletes`, which all failed before. No test isolates the waiting entries.
The first reproduction now leaves a server of 512 MB alive in four of four runs, with about 40% of its heap in use at the end. With commits of a quarter the size, a server of 256 MB lives too.

**Review.** A second person reran the first reproduction after the first fix, on a real server of 512 MB and a very busy machine. The server died of `OutOfMemoryError` in three of four runs, after about 90 commits. The only change to the reproduction was to confirm its open, as the protocol now demands.
Two more runs sampled the live heap, and their servers lived: with 334 MB live at 512 MB, and 1,450 MB at 2 GB. That led to the second half of the fix.
A third person reran the first reproduction once after the last tuning, at 512 MB. The server lived, took 40 commits and turned 232 away.
