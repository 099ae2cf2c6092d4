# A short, slow line lets its calls run out of time

Reports: none. Harm: broken promise. State: fixed.

**Found by** `HotKeyBacklogTest`, while a change had calls that run out of time in a line end as refusals. As aborts, the test had not counted them.

**How it showed.** A call stood behind 14 others for one key, whose line served one a second. It was kept, waited for its whole deadline of 10 s, and failed only then.

**Cause.** A line's first forecast leaves out twice the square root of the calls ahead, as a few calls may be lucky. That is half of a line of 14. So a line of 10 to 18 such calls never counted as overloaded, however long it had shown its rate.

**Fix.** In both clients, a line that has stood for a call's whole deadline makes no allowance for luck.

**Cost.** Such a line may refuse a call that would have been lucky. `aBurstOnlyWaits` still has none.

**Test.** `WaitForecastTest`, and its twin in `limiter.test.ts`.
