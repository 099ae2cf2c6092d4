# Many consumers of a large object stall the feed

Reports: none. Harm: hang. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** 300 consumers followed a share in which an object of 900 KB was written four times. On heaps of 256 MB they got 22 of 1,200 commits in 50 s, and were told that a group had no leader.

**Cause.** A store read each page before it asked whether there was room to send it, and threw most away. That took all of its time, so its answers came after the gateways had given up.

**Fix.** A page that begins in a large extent waits for room before it is read. While all groups have leaders, the error says that the stores are too busy. All 1,200 now arrive in 22 s, on three busy cores. Some calls of `next` still pass their deadline meanwhile.

**Cost.** A reader of another share may wait among the large pages too, as it must scan the same extent.

**Test.** `CrowdedReadsTest.noPageOfTheHistoryIsReadBeforeItCanBeSent`.
