# Forty HTTP requests at once crash a server

Reports: none. Harm: crash. State: fixed.

**Found by** the tester of stress.

**How it showed.** Forty callers each read a list of 40,000 records, or posted 3.4 MB, and a server of 512 MB ran out of memory.

**Cause.** Bodies, pages, JSON trees and unread answers counted against no budget, and any number of threads built trees at once.

**Fix.** `HttpRoom` charges bodies, pages, matches and names to a `MemoryBudget`, and a request that does not fit gets 429. JSON is parsed and made on a few threads, with large requests apart from small ones. An answer keeps each entry as text. Unread answers count as those of other clients do.

**Cost.** A burst of large requests is partly refused. Large JSON has one thread for each gigabyte of heap.

**Test.** `CrowdsTest.readersOfALongListOverHttp` and `sendersOfLargeCommitsOverHttp`.
