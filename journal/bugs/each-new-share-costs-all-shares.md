# Creating or deleting one share costs as much as all shares together

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester who tried the stated limits.

**How it showed.** Beside 90,000 shares, creating and deleting one wrote 12 MB, and took 200 ms of the server's processor.

**Cause.** Every server saved the whole directory at each change, and copied and scanned the list of all shares.

**Fix.** A server saves [only the changes](../decisions/cluster/directory-changes.md), and versions share most of the list. The same pair now writes 20 KB.

**Cost.** A folder has two more files, from format 11.

**Test.** `DirectoryFileTest.aChangeAmongManySharesWritesLittleAndEveryVersionIsReadBack`, and `ManySharesTest` for the list.
