# A wrong date makes `--keep` delete every past moment

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** `backup --follow --keep 1d` ran for five seconds with its machine's date two days ahead, and deleted all earlier files.

**Cause.** Bases are dated by the servers, and were compared with the local clock.

**Fix.** The local clock plays no part. Files go only if the span has passed between two bases both by their dates and in cluster time, which runs on monotonic clocks. The dates alone would not do, as a server's may be wrong as well. A recovery's leap of cluster time does not count. The base that becomes the first is read in full before anything is deleted.

**Cost.** The time for which a cluster was down does not count towards `--keep`, so files stay that much longer.

**Test.** `PruningTest`.
