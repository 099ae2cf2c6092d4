# Half a surrogate pair is changed in silence, and merges names

Reports: C11 T13. Harm: lost data. State: fixed.

**Found by** the reviewer of the Java client, and by the reviewer of the TypeScript client.

**How it showed.** Text that was cut inside an emoji came back with a question mark. Two such names of shares became one.

**Cause.** Only keys were checked before they were encoded.

**Fix.** In Java, `Values.utf8` checks keys, values and the names of shares. A write throws before the commit, and a call with such a name fails.

**Cost.** Programs that stored such text now get an error.

**Test.** `MappingTest.textWithHalfASurrogatePairIsRefused` and `ViewsTest.namesThatCannotBeSentAsTheyAreFailTheirCallAlone`, which failed before the fix. The first reproduction no longer shows it.

**Review.** A second person read the change and ran the first reproduction again, and found no fault.
