# A grown file, or an old export, brings back deleted entries

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of backups, imports and exports, and for the export by a review of the known issues.

**How it showed.** A table of orders was imported, the application deleted them all, and the table was imported with one more row. All the finished orders were back. An export that was imported after a move likewise left a container in two slots.

**Cause.** The import guessed from the surviving keys, and from earlier imports' notes, whether a missing key had been deleted.

**Fix.** The guess is deleted. Adding anything to a share that exists needs `--add`.

**Cost.** Every import of new rows into such a share needs the option, even if the share is empty. [The decision](../decisions/cli/imports-beside-writers.md) says why.

**Test.** `ClosedSharesTest.aGrownFileRevivesNoOrderThoughAllWereDone` and `anOldExportPutsNoMovedBoxBack`.
