# A planned `remove` loses a group's newest history if the other stores are full

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of the feed.

**How it showed.** With the remaining stores at 90% of `history.size`, removing group 2's servers lost its last 20 commits, which were seconds old.

**Cause.** A nearly full store asked for no hole before a group's oldest file. For a group that is new to it, that is everything.

**Fix.** A full store skips only the holes that end before its oldest file of any group does. It fetches the others, and the retention then drops whatever is oldest. The seeded test then showed that fetched blocks could make a file far larger than a small `history.size` allows, so that new commits would go with old ones. Such files are now cut like any others.

**Cost.** A hole is fetched from its start, so a full store may fetch blocks only to drop them.

**Test.** `KeptHistoryTest.aFullStoreDropsItsOldestHistoryForAnotherGroupsNewest`, and `FullHistoryChangesTest`.
