# An earlier release calls a newer recovery's file damaged

Reports: a trial with mixed releases. Harm: broken promise. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** The `recover install` of 0.4.0 said that a file which 0.5.0 had built was damaged, and named no versions.

**Cause.** The manifest had gained a field, and the file's kind had kept its number.

**Fix.** Sealed files are now of format 2, and recovered ones of format 3. An earlier release names both formats. This one still reads the earlier files.

**Cost.** None.

**Test.** None in CI, as it takes the earlier release's own command. By hand, 0.4.0 now names both formats, and this release builds from and installs the files of 0.4.0.
