# One entry in a share's `$imports` makes every later backup impossible to restore

Reports: issue 78. Harm: lost data. State: fixed.

**Found by** the tester of backups, imports and exports.

**How it showed.** Any writer of one share put `{"loadState": "done"}` into its map `$imports`. `backup` and `restore --check` succeeded, and `restore` and `export '*'` failed. A well-formed note with a filler made a restore close the share, which stopped every feed over it.

**Cause.** The notes lie among the application's data, under its rights, and were read as if Hawser had written them.

**Fix.** What does not parse is ordinary data. And a backup [takes from the directory](../decisions/cli/closed-shares-in-backups.md) which shares are closed, as does an export. `restore --shares` leaves out every note that names a filler. A lease's note that names a seal or another note is no lease to a restore, which would else write the seal and be refused its own later writes.

**What is left.** Backups of format 5 have only the notes, so a forged one there restores its own share closed.

**Cost.** Backups have format 6, which 0.6.0 cannot read. A continuous backup logs the closed shares' ids whenever they change. Only the notes of shares that are not known to be open are read. On a busy machine, a backup of 400,000 objects took 2.0 to 2.9 s against 2.3 to 3.1 s, and one of 100 about a second with both.

**Test.** `LoadNoteTest`, and `ForgedNotesTest`, which is seeded.
