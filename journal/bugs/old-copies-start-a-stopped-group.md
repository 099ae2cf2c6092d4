# Old copies that are put back under a stopped group start it without a warning

Reports: K25. Harm: lost data. State: partly fixed.

**How it showed.** With old copies of most of its folders, a group elected a leader that lacked confirmed commits.

**Cause.** An old folder looked like one that had only fallen behind.

**Fix.** `log-extent` holds its own time of birth, and is a new file each time that it is written. So a copy is noticed, even one that was written over the present files, and all its groups count as incomplete. A probe finds out whether the file system and the JDK give times of birth, as the JDK otherwise gives that of the last change.

No fix is possible for snapshots of all volumes: the servers then hold the same bytes, and get the same messages, as after a loss of power at that time. If only most volumes are rolled back, a server that kept running could object, as it does [for a sole voter](a-sole-voter-answers-from-an-old-disk.md). That is not built for three replicas, where a server that slept through the replacement of a disk would raise false alarms.

**Cost.** After most of a group's folders were copied at once, it needs `force-rejoin`, even if the copies are current. That loses nothing.

**Test.** `LostFilesTest.oldCopiesOfMostFoldersStopTheGroup`, `anOldCopyIsNoticedThoughItWasWrittenOverThePresentFiles` and `DataFolderTest.copiedFoldersStartOnlyWithAnOperatorsConsentAndLoseNothing`, which failed before the fix. `LostFilesTest.oldSnapshotsOfAllVolumesStopTheGroup` is expected to fail.

**For users.** If most of a group's volumes are rolled back to snapshots, or its folders are copied back on a file system that keeps no times of birth, the group can start without its later commits and without a warning.
