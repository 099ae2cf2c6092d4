# Remembered deletes overrun a heap that is called full

Reports: X8 K29. Harm: crash. State: fixed.

**How it showed.** Each commit deleted 2,000 objects with long keys, and put as many under new keys. The server said that it was full, took every commit all the same, and died after 23 s.

**Cause.** A full cluster takes commits that do not grow the objects, but each delete is remembered with its key for 60 s.

**Fix.** Remembered deletes are history, and fall under [its limit](ledgers-are-not-counted.md). A gateway that is short of memory forgets its own at once, which only costs a late client a fresh copy. We first charged the delete in the rehearsal, as the report suggests. That refused every move of an object on a full cluster, which the documents allow, so we dropped it.

**Cost.** As for ledgers.

**Test.** `BoundedMemoryTest.deletesThatAreRememberedFit`, which had 10 MB live in a heap of 8 MB before the fix.
