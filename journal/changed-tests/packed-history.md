# Numbers that changed with the packed history

This is a second reading of the tests that [the packed history](../decisions/store/packed-history.md) changed.

| Test | Change | Verdict |
|---|---|---|
| `KeptHistoryTest.aRemovalWaitsUntilTheNewFollowerHasTheHistory` and `aStoreDoesNotWaitForTheAnswersOfStoresThatHaveGone` | A store must have 398,000 bytes, and not 590,000 | It was weaker. Whole histories took from 398,951 to 418,713 bytes, so a store could lack nine commits and pass. Both now also read all 150 commits from that store alone, which is stricter than before |
| `RecoveredHistoryTest.anInstallationThatCannotFitChangesNothing` | The disk has 8,000 bytes to spare, and not 20,000 | It asks the same: a refusal, an unchanged disk, and a whole history after a second try. Less room makes the refusal easier to earn, but the old number held only if no checkpoint fell among the ten commits. The test never checked where the limit lies |
