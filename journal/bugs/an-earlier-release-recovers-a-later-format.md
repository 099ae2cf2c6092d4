# An earlier release builds and installs a recovery of a later format

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** 0.6.0 refused a folder of format 12, but took its sealed file, and said that nothing was lost.

**Cause.** The files of a recovery had format numbers of their own, which did not rise with those of the logs and checkpoints in them.

**Fix.** They name the newest format of their release's data folders. Earlier releases refuse them, and name both numbers.

**Cost.** Once a folder is sealed by a release, the recovery must be built and installed by that or a later one.

**Test.** `RecoverTest.oneLostDiskLosesNothingAndTwoCloseTheSharesUntilTheyAreChecked`.
