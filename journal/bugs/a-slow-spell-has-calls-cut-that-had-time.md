# A long slow spell has calls cut that would have met their deadlines

Reports: none. Harm: broken promise. State: fixed.

**Found by** a review of [the cut of growing queues](../decisions/client/cutting-a-growing-queue.md), after bad hosts had ordinary calls refused. No release has it.

**How it showed.** A process offered its usual 800 calls a second, and the cluster served 400 to 600 for 8 to 20 s. The whole backlog was refused as `OVERLOADED`, though no call would have waited for over 9 s. For 6.5 s after such a cut, half a second of slowness was enough for the next.

**Cause.** The cut drew the queue's course 13 s ahead, also when the load had not risen. And a process remembered its best rate for only 13 s, after which its usual load passed for a surge. A busy host withholds its cores for 20 to 50 s.

**Fix.** Only a surge has its course drawn, and only a cut in a surge makes the next come sooner. A surge is judged by the best rate of the last one to two minutes. Without one, a queue is cut only when its present wait is over 10 s. Both clients have this, and a gateway, which never assumes a surge, shares the rule.

**What did not show.** The cut hardly touches one hot object that is a little too slow. In the simulation it was wanted 100 times a second, while the stores lost a tenth of their time and the network was slower. Each row is one seed.

| Processes | Served a second; for how long | Failed calls before | After |
|---|---|---|---|
| 40 | 88; 40 s | 13 | 13 |
| 40 | 71; 30 s | 402 | 402 |
| 2 | 72; 40 s | 555 | 555 |
| 2 | 57; 30 s | 1,031 | 912 |

In each, some calls committed only after 8.8 s or more, so what still fails there is refused by [the deadline's rule](../decisions/client/a-burst-only-waits.md).

**Cost.** A cluster that has become too slow for its usual load keeps up to a deadline's work waiting for one to two minutes, as in 0.6.0. So does an overload of a process that has lately got through more, with cheaper calls. A sweep makes one more comparison.
One run of the overload on four cores then kept 75% and was normal after 2.8 s, which is within the spread of [those before](an-overload-costs-more-than-before.md).
A raised load that lasts over 3 s is still cut, as is a stall within 6.5 s of that. Until it ends, nothing tells it from an overload.

**Test.** `OverloadTest.aLongSlowSpellRefusesNothingWhileTheCallsCanMeetTheirDeadlines`, `norDoesAShortOneThatFollowsASpellWhichWasTooLong`, the drawn spells of `GrowthTest.norDoesASlowSpellOfUpToAMinute…`, and "nor is anything in a longer one" in `overload.test.ts`. Each failed without the fix.
