# Two unique indexes can make it impossible to create their shares

Reports: none. Harm: broken promise. State: open.

**Found by** the tester of several groups.

**How it showed.** A unique index was made on `yard/north/*`, which had no share, and another on `yard/*`, whose shares were in group 2. `yard/north/1` could then not be created.

**Cause.** A new index took its group from its shares or from a wider index. It ignored indexes that were narrower, or that overlapped it only in part.

**Test.** `IndexTest.uniqueIndexesThatMayCoverOneShareAreNotGivenDifferentGroups` is expected to fail.

**For users.** Two unique indexes whose patterns overlap can get different groups, and no share that matches both can then be created.
