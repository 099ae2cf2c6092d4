# A file with one corrected row puts a moved container back

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the author of closed shares, who took it for a limit.

**How it showed.** A table was imported, and a container moved from A1 to B1. A typing mistake in another row was corrected, and the file imported with `--overwrite`. The container was then in both slots.

**Cause.** An import's note goes by a digest of the whole file, so the corrected one counted as new.

**Fix.** At first a file was refused if it repeated a key of a share that an import had written, and also had something that the cluster lacked. That [missed other revivals](a-grown-file-revives-orders-that-were-all-done.md). Now adding anything to a share that exists needs `--add`.

**Test.** `ClosedSharesTest.aFileWithOneChangedRowPutsNoMovedBoxBack`.
