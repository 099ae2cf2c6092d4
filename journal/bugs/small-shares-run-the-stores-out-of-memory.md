# Many small shares ran the stores out of memory

Reports: none. Harm: crash. State: fixed.

**Found by** a tester of the core.

**How it showed.** Stores of 512 MB died at 33,000 shares of two objects each, while `status` gave the data as 40%.

**Cause.** A key that came in order left a gap of three times its page's content, so each share took 12 KB and counted 3.2. The count was a guess from the objects' sizes, and left out the share's own structures too.

**Fix.** Each page is [counted when it is made](../decisions/cluster/counted-pages.md), a share counts 1 KB for itself, and the gap is at most an eighth of the share.

**Cost.** A heap holds fewer tiny shares before it is full. A share that is filled in order copies its last page more often until it has 100 KB. On a busy machine that took 0.47 µs for each object, against 0.31. Appends to a large share took as long as before.

**Test.** `CountedHeapTest.noShapeTakesMoreThanItCountsOnAStoreOrAGateway`.
