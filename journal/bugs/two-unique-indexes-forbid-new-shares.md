# Two unique indexes can make it impossible to create their shares

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of several groups.

**How it showed.** A unique index was made on `yard/north/*`, which had no share, and another on `yard/*`, whose shares were in group 2. `yard/north/1` could then not be created.

**Cause.** A new index took its group from its shares or from a wider index. It ignored indexes that were narrower, or that overlapped it only in part.

**Fix.** A new unique index looks at every unique one whose pattern overlaps its own. If it has no shares, it takes their group. If their groups differ, it is refused, and the message says what to do.

**Cost.** A pair that an earlier release has accepted stays until one of them is dropped.

**Test.** `IndexTest.uniqueIndexesThatMayCoverOneShareAreNotGivenDifferentGroups` failed before the fix.
