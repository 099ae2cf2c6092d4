# A resumed import in steps puts a moved container back

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of backups, imports and exports.

**How it showed.** An export with a large new map was imported with `--in-steps`, and killed. A container moved, the import was run again, and the container was in both slots.

**Cause.** The note's cursor protected only the keys before it. The second run planned the rest anew, and took the emptied slot for a missing entry.

**Fix.** The first commit deals with all collections that have entries, and leaves a note on each. Later steps, of any run, fill only the others, and overwrite nothing.

**Cost.** Changes to collections with entries must fit into one commit, or the file must be split. [The decision](../decisions/cli/imports-beside-writers.md) has the options.

**Test.** The seeds of `ImportBesideWritersTest` that take steps.
