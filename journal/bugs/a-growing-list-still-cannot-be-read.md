# A list that gets appends could still not be read over HTTP

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of [the fix for busy lists](a-busy-list-cannot-be-read-over-http.md).

**How it showed.** A list of 5,000 jobs with random ids got 50 appends a second. Most reads of it ended in 503 after 10 s. Tests then showed the same for `fetch` in both clients.

**Cause.** A fetch that meets a stale page asks for all its pages again, each from its old start. A page that has grown ends earlier, and leaves a gap before the next. Each gap was filled by asking for a whole page, which was mostly stale by then, and which left a gap of its own in the next renewal.

**Fix.** A request that meets such a gap ends where the next page begins, and all gaps of the share are asked for at once (`Extracts` in both clients). They hold few keys, so they are seldom stale. Other ranges that are held cut no request short, or a scan after many single reads would take a request for each.

The first attempt asked for the gaps one after another. That took too many round trips for a list that grows quickly.

**Cost.** None beyond the gaps' requests, which are smaller than before. Each page that is found stale still takes a renewal.

**Test.** `ReadingGrowingListsTest` and `growing-ranges.test.ts` failed without the fix.
