# Objects that had shrunk took twice what was counted

Reports: none. Harm: crash. State: fixed.

**Found by** a tester of the gateways.

**How it showed.** 640,000 jobs of 2 KB were replaced by small results. They took 332 MB where 162 were counted, and the next open ended the gateway.

**Cause.** Each large job had a page of its own, and pages never merge. So each result kept a header, a bound and a place in the tree.

**Fix.** A share [counts its pages](../decisions/cluster/counted-pages.md) if they take more than its objects.

**Cost.** Such a share counts more until it is next loaded from a copy or a checkpoint, which packs it.

**Test.** `CountedHeapTest`, whose shapes shrink, grow and lose their objects.
