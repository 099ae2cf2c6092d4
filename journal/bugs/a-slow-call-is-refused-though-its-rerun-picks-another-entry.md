# A slow call was refused though its rerun picked another entry

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the new order of writes.

**How it showed.** Two calls of one thread each took a job from a queue. The slow one ran again, took the next job, and was refused as `TOO_SLOW`.

**Cause.** Its stale first run had marked the whole call as late.

**Fix.** In both clients a call is late at an entry, and that counts only while it writes the entry.

**Cost.** None.

**Test.** `WriteOrderTest.aSlowBodyIsNotRefusedForAnEntryThatItsRerunLeavesAlone`.
