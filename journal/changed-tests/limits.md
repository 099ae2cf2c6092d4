# Tests changed with the fixes to shedding and turns

| Test | Change | Why it is as strict |
|---|---|---|
| `LosingOnARemoteShareTest.alsoIfFetchingThemOneByOneTakesAThirdOfItsDeadline` | It was no longer expected to fail, until [the fix was undone](calls.md) | Its story is the same |
| `BusyStoresTest` | The loop that offers the load has a method of its own | The rate and the keys are the same |
| `overload.test.ts` | Its cluster can also start a call that awaits a change | No older test uses that |
