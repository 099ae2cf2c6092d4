# Tests changed with the fixes to shedding and turns

| Test | Change | Why it is as strict |
|---|---|---|
| `LosingOnARemoteShareTest.alsoIfFetchingThemOneByOneTakesAThirdOfItsDeadline` | It is no longer expected to fail, and its helper also times the writers | Its story is the same, and must now pass |
| `BusyStoresTest` | The loop that offers the load has a method of its own | The rate and the keys are the same |
| `overload.test.ts` | Its cluster can also start a call that awaits a change | No older test uses that |
