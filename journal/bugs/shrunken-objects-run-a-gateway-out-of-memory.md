# Objects that had shrunk took twice what was counted

Reports: none. Harm: crash. State: fixed.

**Found by** a tester of the gateways.

**How it showed.** 640,000 jobs of 2 KB were replaced by small results. They took 332 MB where 162 were counted, and the next open ended the gateway.

**Cause.** Each large job had a page of its own, and pages never merged. So each result kept a header, a bound and a place in the tree.

**Fix.** A share [counts its pages](../decisions/cluster/counted-pages.md) if they take more than its objects, and a page that is left with little joins a neighbour.

**Cost.** Such a share counts up to a third more until it is next loaded from a copy or a checkpoint. On a busy machine, shrinking each of 400,000 objects took 1.6 µs against 1.5, and deleting each took 0.9 as before.

**Test.** `CountedHeapTest`, whose shapes shrink, grow and lose their objects.
