# Reading records with unknown fields fills the client's heap

Reports: C7 L3. Harm: crash. State: fixed.

**Found by** the reviewer of the Java client, and by the tester of load.

**How it showed.** A process that read one large object again and again through a narrower record ran out of memory, though it kept nothing.

**Cause.** Each read copied the object into a table, which dropped dead entries only when it filled.

**Fix.** A copy is let go at the first read after its record has died, and equal reads share one copy.

**Cost.** A checksum and a comparison for each read of 256 bytes or more that hides something.

**Test.** `VersionsTest.equalReadsShareTheirUnknownFieldsAndLetThemGoWithTheLastRecord`, which failed before the fix. The first reproductions no longer show it.

**Review.** A second person read the change and ran the first reproduction again, and found no fault.
