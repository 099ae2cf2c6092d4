# An import beside a live writer puts one container in two slots, and loses another

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of backups, imports and exports.

**How it showed.** A whole yard was imported with `--overwrite` while an application swapped pairs of slots. The import reported success, and left one container in two slots and another in none.

**Cause.** The import dropped the entries that equalled its copy of the share before its transaction began. The commit neither wrote nor read them, so it overwrote only one half of a swap that came in between.

**Fix.** `Portion` compares the file with the share inside the transaction, which reads the range from the file's first key of each collection to its last. [The decision](../decisions/cli/imports-beside-writers.md) has the rule.

**Cost.** An import now conflicts with the writers of that range, and takes a turn if it loses. The decision has the times.

**Test.** `ImportBesideWritersTest`, of whose 60 seeds 32 fail on 0.6.0.
