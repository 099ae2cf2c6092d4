# A short, slow line lets its calls run out of time

Reports: none. Harm: broken promise. State: fixed.

**Found by** `HotKeyBacklogTest`, whose callers that try again were refused ten seconds after an overload, once an unrelated change had moved the dice.

**How it showed.** A call stood behind 14 others for one key, whose line served one a second. It was kept, waited for its whole deadline of 10 s, and was refused only then.

**Cause.** A line's first forecast leaves out twice the square root of the calls ahead, as a few calls may be lucky. That is half of a line of 14. So a line of 10 to 18 such calls never counted as overloaded, however long it had shown its rate.

**Fix.** In both clients, a line that has stood for a call's whole deadline makes no allowance for luck.

**Cost.** Such a line may refuse a call that would have been lucky. `aBurstOnlyWaits` still has none.

**Test.** `HotKeyBacklogTest.callersThatTryAgain…` and `norAreCallersThatTryAgain…`, unchanged, and `WaitForecastTest` with its twin in `limiter.test.ts`.
