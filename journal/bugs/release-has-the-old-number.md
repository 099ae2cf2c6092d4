# The release calls itself 0.2.0, and the table of formats is wrong

Reports: S11. Harm: broken promise. State: fixed.

**Found by** the reviewer of the store.

**How it showed.** The table under "Upgrading" gave backups the version 1 in both 0.2.0 and 0.3.0, but the code wrote version 2, which 0.2.0 refuses. Both builds printed "Hawser 0.2.0", so an operator could not tell which row applied.

**Cause.** Nothing held the table to the code, and the project's version was to be raised only at the release.

**Fix.** The project's version is 0.3.0, and the table has the true versions. A test reads the version from the POM and the formats from the code, and demands that row.

**Cost.** None. The protocol for clients, the one between servers and the data folder each have a new version, since other fixes change them. Builds from before that are refused.

**Test.** `FormatsTest.theTableOfReleasesHasARowForThisOneWithItsFormats`, which failed before the table was mended.

**Review.** A tester built the first commit that called itself 0.2.0, and ran it against this build, which prints 0.3.0. Each refused the other's clients and data folder, and named both versions. This build left the refused folder as it was. A backup by the old build restored into the new one, with the same count of 772 objects, and the old one refused the new backup as format 2. That build still spoke version 1 to clients, where the table has 2 for the release, so it is not the last 0.2.0. The refusal between servers was not seen, as those runs were too short. The table's row agrees with `docs/format-versions.txt`. Nothing was found.
