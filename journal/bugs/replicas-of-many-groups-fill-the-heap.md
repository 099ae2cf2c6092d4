# Logs and feed tails have no limit for the server, and one `grow` kills all stores

Reports: L9 H2. Harm: crash. State: partly fixed.

**How it showed.** A server with 64 groups and next to no data died after a gigabyte of overwrites. `hawser grow --groups 256` killed three servers of 512 MB within 2 s, and again at every start.

**Cause.** Each replica set aside 2.5 MB, and kept up to 32 MB of log and at least 8 MB of feed, however many there were.

**Fix.** The logs of a server now share 8% of its heap, and its feed tails 6%. What an empty replica sets aside counts as data. `grow` does not yet ask whether that fits.

**Cost.** Small heaps with many replicas checkpoint more often, and their hubs and followers can resume only after shorter absences.

**Test.** `BoundedMemoryTest.theLogsAndFeedsOfManyGroupsFit`, which failed before the fix. `theReplicasOfManyGroupsFit` is expected to fail.

**For users.** `hawser grow` does not check that the new replicas fit into the heaps.
