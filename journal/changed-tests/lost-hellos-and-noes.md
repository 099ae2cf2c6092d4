# Changed tests: lost hellos and lost noes

| Test | Change and reason |
|---|---|
| `SeedsTest.aClientReturnsSoonAfterSeveralPowerCuts` | This expected failure rested on one seed, which any change shifts. `SwallowedHelloTest` replaces it, and shows [the cause](../bugs/a-client-is-slow-to-return-after-three-power-cuts.md) itself. |
| `FinalNoTest.aBoundIsStillABoundWhenItsNoIsRepeated` and `anAbortNamesItsKeyThoughItsFirstNoIsLost` | They now also kill the leader, since one that lives [repeats its no with the key](../bugs/a-repeated-no-names-no-key.md). Their assertions are the same. |
| `FinalNoTest.alsoIfTheFirstNoToEachAttemptIs` | It now passes, and also demands the right key at the first attempt. |
