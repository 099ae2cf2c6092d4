# A file with one corrected row puts a moved container back

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the author of closed shares, who took it for a limit.

**How it showed.** A table was imported, and a container moved from A1 to B1. A typing mistake in another row was corrected, and the file imported with `--overwrite`. The container was then in both slots.

**Cause.** An import's note goes by a digest of the whole file, so the corrected one counted as new.

**Fix.** A file is refused without `--again` if it repeats a key of a share that an import has written, and also has something that the cluster lacks. A file of only corrections passes, and so does one of only new keys.

To note every imported key would be exact, but would double the share's keys for ever. To refuse every second file for a share would stop split files and daily deliveries, whose scripts would then all give `--again`.

**What no rule can tell.** A file none of whose keys is left looks like one of new entries, and is imported. So is an old export into shares that no import has written.

**Cost.** A growing file that is imported again and again needs `--again`, as it already did on a day without growth. The check looks up each key once more, and only in shares with a note.

**Test.** `ClosedSharesTest.aFileWithOneChangedRowPutsNoMovedBoxBack`.
