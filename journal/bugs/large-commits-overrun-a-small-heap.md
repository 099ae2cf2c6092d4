# Large commits run a small or full heap out of memory

Reports: none. Harm: crash. State: fixed.

**How it showed.** Two clients that overwrote 20 MB in each commit killed an empty server of 256 MB. Six that sent 30 MB killed a full one, though it refused their commits.

**Cause.** The budgets for a gateway's commits, its unread replies and the leaders' attempts were 128 MB each, and that for arriving messages at least 80 MB, whatever the heap. A heap dump also showed one commit in about eight places at once.

**Fix.** `Heap` sets all four. Each of the three budgets gets an eighth of what the data leaves of 65% of the heap, on the tightest running server, and at least 4 MB. Arriving messages get a quarter of what their own server has left.
A commit that can never fit its budget is refused with a message that says so. A leader that holds nothing takes any attempt, so one that a gateway has let in cannot wait for ever.

**Cost.** A commit of 32 MB needs heaps of about 1 GB, and a full server of 256 MB takes about 2 MB at once. A commit that is over four times too large ends its connection, and so is unknown and not refused.

**Test.** `BoundedMemoryTest.commitsInProgressTakeOnlyAPartOfWhatTheDataLeavesOfTheSmallestHeap`, which failed before the fix. Real servers of 256 MB lived through both loads, and through twelve clients with commits just under the limit. Only those runs show the limit on arriving messages.
