# The last of overlapping writes was dropped if it put back the old value

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the Java client.

**How it showed.** A call saved `ab`, and the next read the entry and saved `a` again. Both committed, and the entry ended as `ab` in 1 to 7% of the rounds.

**Cause.** A put that equalled what had been read was left out. Its call then only read, so it waited for nothing.

**Fix.** A put of an equal value is a write.

**Cost.** Such a put sends the whole object, reaches watchers and the feed, and conflicts with the entry's readers.

**Test.** `OverlappingWritesTest` and `overlapping-writes.test.ts`, and `VersionsTest.puttingWhatWasReadWritesTheSameBytes`.
