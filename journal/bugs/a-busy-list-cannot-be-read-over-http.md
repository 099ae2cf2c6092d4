# A long list cannot be read over HTTP while its share is being written

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the clients and connectors.

**How it showed.** A crane's schedule of 2,000 jobs got 50 updates a second. Nearly every read of it ended in 503, which said that the list changed too often. So it did if only another map of the share changed.

**Cause.** `Reads.list` had a loop of its own for getting all pages of one moment. It asked for one page after another, each with the time 0, so the leader vouched for none before the share's last write. It gave up after eight tries.

**Fix.** That loop is gone. A list that does not fit one page is read by the library's `FetchCall`, which names the first page's time and asks for all pages at once when one is stale. Before each further page it checks the limit of 8 MiB and reserves the memory.

**Cost.** The first page of a long list is fetched twice.

**Test.** "A long list is read whole and of one moment" in `over-http.test.ts` has both cases, and both failed without the fix.
