# Many small open shares filled a gateway's heap

Reports: none. Harm: crash. State: fixed.

**Found by** a tester of the gateways.

**How it showed.** A gateway of 448 MB held 98,000 shares of one object each. It had 391 MB alive and stopped answering, while `status` gave its data as 34%.

**Cause.** The hub counted a share's objects, but not its own structures. One write also gave it a tail of 1.3 KB for good.

**Fix.** A held share counts 2.4 KB for itself, and its tail's least arrays while it has any. An empty tail lets go of them.

**Cost.** A share that is written less often than its tail lasts makes new arrays each time. A gateway is full sooner, in that story at 41,000 shares.

**Test.** `CountedHeapTest.noShapeTakesMoreThanItCountsOnAStoreOrAGateway`.
