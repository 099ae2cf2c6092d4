# `archive` seals a share that it can never archive

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of backups, imports and exports.

**How it showed.** An object with 29,000 references was within the limit, but its export could not be read back. `archive` sealed the share, and then failed each time.

**Cause.** While a line is read, each reference holds a mark in place of its generation, which takes ten bytes more, and the size was checked in that form. The rehearsal before the seal only exported.

**Fix.** The marks do not count towards the limit. Dead references keep their marks when they are stored, so an object that those would make too large is exported as its bytes. The reader takes names of any length. The rehearsal reads its file as an import does. A share that 0.6.0 has left sealed is archived by running the command again.

**Cost.** An archive reads its share's file once more.

**Test.** `ArchiveTest.theLargestObjectsAreArchivedAndComeBack` and `aShareWhoseExportCannotBeImportedIsNotSealed`.
