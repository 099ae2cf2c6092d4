# Tests changed with the fixes to chains and to short turns

| Test | Change | Why |
|---|---|---|
| `LosingOnARemoteShareTest.alsoIfFetchingThemOneByOneTakesAThirdOfItsDeadline` | It is expected to fail again, as in 0.6.0 | [The short turns were undone](../bugs/a-call-that-follows-a-pointer-starves.md) |
| `andIfThatTakesFiveSixthsOfIt` and `andTheWritersOfThoseKeysHardlyWaitForIt` in that class, and "a run that is still finding its keys…" in `remote.test.ts` | They are removed | They came with the short turns, and tested those |
| `TypedTextTest` | Its helper for backlogs has two more kinds | The older kinds are the same |
