# `import --keep-existing` gets a value deleted whose key was leased at the export

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A share was exported during a lease, and the key later got an ordinary value. The import kept that, and some seconds later the cluster deleted it.

**Cause.** The import wrote the lease's note, which the cluster lacked. The end of that lease then took the entry.

**Fix.** [Bulk copies](../decisions/cli/bulk-copies.md) leave out each note and its entry. That is done when they load, so it covers files that already exist.

**Cost.** A leased entry is not imported. The command says how many there were.

**Test.** `BulkCopiesTest.anImportPutsNoValueOfTheClusterUnderAnOldLease`, which failed before the fix.
