# Shares with one hash code broke the order of writes

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the Java client.

**How it showed.** After three puts in `yard/AP` and one of the same key in `yard/B1`, the first entry ended as the second put in nine rounds of ten.

**Cause.** Entries were known by a hash, so the other share's put was taken for one that overwrote the rest.

**Fix.** Entries and fields are known by their whole names.

**Test.** `OverlappingWritesTest`, which uses those two names.
