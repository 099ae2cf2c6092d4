# Refusals go on after an outage or an overload has ended

Reports: K34, later K29. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** Half a second after a group was back, most of a burst of 100 calls was refused as `OVERLOADED`. The same burst only waited before the outage. Callers that try again can be refused for 26 s.

**Cause.** For up to 6.5 s after an outage a client refused any call that had waited 120 ms in a line, however quickly the line moved. It also stopped after 2 s without a refusal, even if it had made no call in them.
So in `HotKeyBacklogTest` a third of the processes shed nothing, and left a backlog for which the others went on refusing. And in an overload, retries look like more overload.

**Fix.** In both clients, a backlog is now shed only while the process's oldest request for a turn in the share has waited over half a second, and the quiet 2 s count from its first call. The audit no longer excuses these refusals, and torture excuses only an overload that was there before a round's faults.

With that test's calls drawn in eight ways, the last refused call now begins 0.1 to 0.4 s after the slow seconds, against 0.9 to 2.2 s. The p99 of the normal seconds is 140 to 344 ms, against 313 to 1,853. Later seconds have 133 to 209.

*Callers that try again* are partly left. A thousand that each try again after a refusal offer more than the cluster serves, and act just as an overload does until all of them are let in. So only a pause in refusing can tell, and each pause gives a true overload 1.5 s of queue.
The gaps between pauses used to double, and now stay at 26 s. A pause every 6.5 s was tried. It made the expected failure pass, but the p99 in a true overload on hot keys rose past the 5 s that `HotKeyBacklogTest` allows.
So only the process's own queue now pauses that often, from the 13th second of an overload on. It can afterwards refuse what a pause has let in, where a call that has reached a key's queue at the leader must be served.
For the lines of hot keys, pausing sooner when refusals outnumber commits eightfold was tried too. It changed nothing: a line refuses a call only after it has lost and waited, so such callers were refused about as often as calls committed.

The lines of hot keys and the gateways now also pause *briefly*, for half a second in every 6.5 s from the 13th on, and leave the first quarter of that out of the trend. That finds out callers who try again at once. In `HotKeyBacklogTest` their last refusal comes in the 4th second after the overload.
Callers who wait 100 ms before each try were refused until the 10th, those who wait 300 ms until the 17th, and those who wait a second only in the first.
No rule on arrivals can close that gap for nothing: callers who wait some time look just like an overload for that long into a pause, and a true overload queues up for all of it.

**Cost.** In a lasting overload of a process's queue, calls wait up to 1.5 s longer once in 6.5 s, and not once in 26 s. About 700 calls of the slow seconds are refused in that test, where 500 were.
The brief pauses give a true overload of hot keys or of a gateway half a second of queue once in 6.5 s. In `HotKeyBacklogTest` they raise its p99 by about 70 ms, to between 4.8 and 4.9 s.

**Test.** `LateRefusalsTest.aBurstJustAfterAnOutageOnlyWaits` failed before the fix, and `overload.test.ts` has the same for TypeScript. `WaitForecastTest.callersThatTryAgainAreLetInWithinHalfAMinuteHoweverLongTheOverloadWas` fails with gaps that double. `OverloadTest.callersThatTryAgainAreRefusedNothingSoonAfterTheOverload` failed before, and `overload.test.ts` has it too.
The test of that name in `HotKeyBacklogTest`, `WaitForecastTest.callersThatTryAgainAtOnceAreLetInWithinASlowSpell` and a test in `wait-forecast.test.ts` fail without the brief pauses.

**Review.** A second person read the Java side of the fix and the expected failure, and found no fault. That was before the brief pauses. The stricter check of torture has its [verdict](../runs/0.3.0/changed-tests.md).

A tester read the brief pauses in both clients, and ran the Java one on real processes, once before and once after them. Six connections overloaded one key for 18 s, and then 200 callers tried again at once. The refusals ended within 2 s, against 10 s before. A thousand callers, more than a deadline can serve, were still refused in spells. The key's count matched the commits each time.

**One kind of pause.** A key's line has since been cut to one call, which halved that p99, so a full pause every 6.5 s now fits. It replaces the brief and the rare ones, in all queues and both clients, from 11.5 s into an overload.
A pause also comes at once when the growth halves or doubles by more than chance, as it mostly does when the overload ends. `WaitForecastTest.callersThatTryAgainAreRefusedNothingTwoSecondsAfterTheOverload` has callers that wait from 10 ms to 1 s,
and `HotKeyBacklogTest.norAreCallersThatTryAgainALittleLater` passes. A true overload of hot keys or of a gateway now gets 1.5 s of queue once in 6.5 s.

**Random waits.** A pause ended the trend only in a period with no growth at all. Callers that wait a random time between tries trickle in for longer than a pause, so only chance ended their refusals. A period of a pause now ends the trend if it brings under a quarter of the usual growth.
`WaitForecastTest.callersThatWaitARandomTimeBetweenTriesAreLetInByTheNextPause` failed before. [The journal](../decisions/client/recovering-from-overload.md) has the rest.

**Waits of over a second.** Such callers were still getting in when a pause ended, and the queue was then cut short again, for ever. But each that gets in stops arriving, which an overload's calls do not. So a pause now goes on for as long as the growth keeps falling by more than chance. An overload that only lessens during a pause gets up to 1.5 s more of it.

These are the seconds until the last refusal, in twelve runs each of a queue that serves 1,000 calls a second. A run lasted 60 s.

| Callers | Mean wait | Before | Now |
|---|---|---|---|
| 3,000 | 1.2 s | to the end in eleven | 0 to 4 |
| 9,000 | 1.2 s | to the end | 0 to 6 |
| 6,000 | 2 s | to the end | 0 to 46 |
| 6,000 | 4.5 s | to the end in ten | the same |

**What is left.** Callers that are refused about as often as the overload was, or are too few to show a change, wait for the next regular pause. If their random waits last several seconds, and their tries alone exceed the capacity, too few get in during a pause for a fall to show.
Only a pause of about as long as their waits could tell, and that would give every true overload a longer queue.
We tried letting a pause go on until the queue has gained 1.5 s of work, which lengthens it only in a mild overload. An overload of 10% then had 940 calls waiting, where `aMildOverloadIsRefusedToo` allows 100, and the expected failure still failed. So it was not kept.
In `norAreCallersThatTryAgainALittleLater` each process has few calls. It passes with 32 of 32 other seeds, and did so before the rule for random waits too. In eight of those we counted: the refusals ended after 2, 2, 4, 5, 5, 6, 6 and 6 s.

`WaitForecastTest.soAreCallersThatWaitOverASecond` failed before, and `wait-forecast.test.ts` has it too. `soAreThousandsThatWaitForSeveralSeconds` shows what is left, and is expected to fail.

**Last fix.** The trends and pauses are gone. A queue now [refuses by its present length and rate](../decisions/client/refusing-by-the-queue.md), so callers that it can serve in two thirds of their deadline are let in at once. The cost is that a lasting overload keeps that much waiting.
`OverloadTest.callersThatTryAgainAreRefusedNothingASecondAfterTheOverload` has the 6,000 callers that were left, and `overload.test.ts` has its twin.
