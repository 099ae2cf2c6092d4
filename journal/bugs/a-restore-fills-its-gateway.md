# A restore's own copies fill its gateway

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A healthy cluster had three stores of 768 MB and a gateway of 256 MB. Restoring its backup into the same servers stopped with `CLUSTER_FULL`, and running it again added nothing.

**Cause.** The command held 256 shares open at a time, whatever their size, and its gateway counted those copies as the cluster's data.

**Fix.** It holds 8 MB of shares at a time, or one larger share, and connects as an operator's tool.

**Cost.** It reads the file once more. Large shares are created in smaller batches, so neighbours by name are [less often](../decisions/cluster/placement.md) in one group.

**Test.** `BackupTest.aRestoreHoldsOnlyAPartOfTheDataAtATime`, which failed before the fix.

**Review.** A tester repeated the first case on real servers, and its 550,000 objects were restored in one run. But 1.2 million objects, in 30 shares or in 200, ran the gateway out of memory. It kept each closed copy for 60 s, and did not count those towards the 40% from which it drops them. An ordinary application that opened, filled and closed one share after another killed it in the same way, twice.

That is mended. Copies that no session holds are now dropped at once when they take over a fifth of the heap. `FallingBehindTest.copiesThatNobodyHoldsAreKeptOnlyWithinABudget` failed before.
The restore of 1.2 million objects then ended well, with 92 MB live in the gateway at its end.
A tester then filled and closed 200 shares in turn through a real gateway of 256 MB, twice, and had three processes open and close them ten at a time. The gateway's live heap was never seen above 107 MB.
