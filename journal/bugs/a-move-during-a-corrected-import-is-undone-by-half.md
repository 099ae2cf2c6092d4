# A container that moves during the import of a corrected table is put back

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of backups, imports and exports.

**How it showed.** A table with one corrected cell was imported with `--overwrite`. A container moved just after the plan was printed, and was then in both slots.

**Cause.** The test for revivals looked at one copy of the share, and the commit was planned from a later one without that test.

**Fix.** The transaction itself refuses to add a key unless `--add` was given. [The decision](../decisions/cli/imports-beside-writers.md) has the rule and its cost.

**Test.** `ImportBesideWritersTest`.
