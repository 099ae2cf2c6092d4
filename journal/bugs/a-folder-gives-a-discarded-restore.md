# `changes --from` gives the commits of a restore that was discarded

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A share that had once been imported was restored under another name, and discarded. The cluster's feed had nothing of it, while a continuous backup gave all its objects.

**Cause.** [The folder's reader](changes-from-a-folder-gives-a-discarded-import-that-is-never-taken-back.md) took any finished note for the end of the filling. A restore copies the finished notes of earlier imports.

**Fix.** A filling has ended once a commit leaves no note that names a filler.

**Cost.** If a base has a closed share, it is read once to find those notes.

**Test.** `DiscardedInAFolderTest`, with an imported source, and with a share that was closed before the base. Both failed before.
