# Tests that were changed because they passed by chance

| Test | What was wrong | What replaces it |
|---|---|---|
| `LostGroupTest.theShareSaysByNameThatItIsOutAndOnlyTheLastWholeSnapshotHasIt` and `aProcessWhoseSharesAreAllOutOfReachKeepsThemUntilItOpensAHealthyOne` | They compared a snapshot's age with 3 s and 5 s of true time. An age is measured on the process's clock, which the simulation lets run up to 2% slow, so other seeds gave 2.97 s and 4.93 s. | The age must exceed all the time that the process's own clock has counted since the group was lost. That is the same demand where the clock is true, and a higher one where it runs fast. |

## Second reading

The two assertions of `LostGroupTest` are accepted. Each now measures from the moment of the loss, so it demands at least the old span, on the clock by which ages are defined.
