# Live queries misjudged a share that is open in part

Reports: the check of the promises. Harm: wrong answer. State: fixed.

**Found by** the check of the promises, before [ranges](../decisions/gateway/ranges.md) were released.

**How it showed.** In both clients, a query whose scan had left the range threw, and never ran again, though a new key would have ended the scan within the range. In TypeScript, while an optimistic transaction was pending, a query read keys outside the range as absent.

**Cause.** A read threw before it was recorded. And the copy with the pending writes was made without the ranges.

**Fix.** Such a read first records its open parts, which also checks a transaction that catches the error. Recording all of it would have made conflicts on keys that the process cannot see. The pending copy keeps the ranges, and leaves out writes to a range that has been dropped.

**Test.** `OpenRangeTest.aLiveQueryWhoseScanHasLeftTheRangeRunsAgainOnceItWouldEndWithinIt`, and two tests in `ranges.test.ts`.
