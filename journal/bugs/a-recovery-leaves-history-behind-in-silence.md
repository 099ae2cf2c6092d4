# A recovery leaves history behind, and says that nothing is lost

Reports: a review. Harm: lost data. State: fixed.

**Found by** a reader of the recovery.

**How it shows.** An operator seals the only holder of a group, and builds `--without` it. The report says "Nothing is lost", but the history before that log's checkpoint stays in a folder that no new server has.

**Cause.** The older history is not copied, and a sealed file did not say what its folder had.

**Fix.** A sealed file lists the history's files. `build` compares that with what the new stores keep. If a server that is left out has more, it names that, and writes nothing unless `--accept-data-loss` has the group. If the history is not whole from its beginning and some store is not sealed, the report names that store. In both cases it says only that no commit is lost.

**Cost.** `seal` reads the end of each finished file, and all of each open one. A store whose retention ends a little later than the others' is named too. Files that an earlier release has sealed are read, but have no list.

**Test.** `RecoveredHistoryTest.aServerThatAloneHasSomeHistoryIsNotLeftOutInSilence` and `anUnsealedStoreIsNamedIfTheOthersLackHistory`. They ask for the new part of the report, and so cannot run without the fix.
