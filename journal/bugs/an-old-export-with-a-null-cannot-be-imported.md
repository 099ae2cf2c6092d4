# An export of 0.4.0 that has a null value is refused whole

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** HTTP had put a null into a cluster of 0.4.0. Nothing of that cluster's export was imported.

**Cause.** Imports read values as HTTP does, which now refuses null as a whole value.

**Fix.** An import reads it as the bytes that 0.4.0 stored.

**Cost.** A file that was written by hand can store such a null too.

**Test.** `BulkCopiesTest.aNullOfAnOlderExportIsImported`, which failed before the fix.
