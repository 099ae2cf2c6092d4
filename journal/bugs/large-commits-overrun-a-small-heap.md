# Large commits run a small or full heap out of memory

Reports: none. Harm: crash. State: fixed.

**Found by** the author of e96967f5, while working on other fixes.

**How it showed.** Two clients that overwrote 20 MB in each commit killed an empty server of 256 MB. Six that sent 30 MB killed a full one, though it refused their commits.

**Cause.** The budgets for a gateway's commits, its unread replies and the leaders' attempts were 128 MB each, and that for arriving messages at least 80 MB, whatever the heap. A heap dump also showed one commit in about eight places at once.

**Fix.** `Heap` sets all four. Each of the three budgets gets a sixth of what the data leaves of 65% of the heap, on the tightest running server, and at least 4 MB. Arriving messages get a third of what their own server has left.
A commit that can never fit its budget is refused with a message that says so. A leader that holds nothing takes any attempt, so one that a gateway has let in cannot wait for ever.

That was not enough. A full server of 256 MB still died, with 200 MB live, when twelve subscribers overwrote 2 MB in each commit. Every part was within its limit, but some limits do not shrink with the heap. So the account now leaves the first 64 MB alone.
The budgets were first an eighth. The audit then found that its servers of 512 MB refused a commit of 249,000 reads, which the documents allow.

**Cost.** A server of 256 MB holds a quarter less data, and one of 2 GB 3% less. A commit of 32 MB needs heaps of about 800 MB, and a full server of 256 MB takes about 2 MB at once. While the arriving commits add up to four times the limit, connections are closed, and their commits are unknown and not refused.

**Test.** `BoundedMemoryTest.commitsInProgressTakeOnlyAPartOfWhatTheDataLeavesOfTheSmallestHeap`, which failed before the fix. Real servers of 256 MB lived through both loads, and through twelve clients with commits just under the limit. Only those runs show the limit on arriving messages and the 64 MB, as the simulation has neither sockets nor a collector.

**Review.** A second person found that the smaller budgets [stopped a restore](a-restore-overruns-small-servers.md), which is mended, and that a lone honest commit [can be cut off](a-commit-too-large-to-arrive.md), which is open.
A full server of 256 MB lived through twelve writers of 500 KB, and answered every `status`. One of the twelve could not open its share in time, on busy cores, and that was not traced.
`AuditTest`'s commit of 249,000 reads was measured: it needs a budget of 40.6 MB and has 46.0 MB. It is sent before any load or fault, so no draw changes that. By arithmetic, an audit with about 17 groups on each server would have it refused.
