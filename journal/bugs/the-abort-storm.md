# On busy hosts the port falls into an abort storm

Reports: K23. Harm: broken promise. State: partly fixed.

**Found by** runs of `peak` on 43 to 500 machines. It had no page until a review of 0.6.0.

**For users.** At full load on busy hosts, the calls on a hot share can queue for seconds and fail, with no fault. The known causes are fixed for its entries, but no run at full size has shown that, and a single object that is rewritten 100 times a second can still fall behind.

**How it showed.** Calm runs failed 6,420, 18,787 and, on 500 machines, 186,129 calls. On 43 machines with bad hosts, 0.6.0 failed 580,069 in two minutes. An edit waited 3 to 7 s for its turn, and made three attempts. The leader's lane sent the hot writers over 80 MB a second, which was nearly their whole stream a second time. The state outlasted its cause by half a minute or more.

**Cause.** Once entries queue, every edit needs a turn. A turn that had waited cost the leader's lane several times as much as a calm one, so the queue kept itself. Processes with a backlog then shrank their own windows.

**Fix so far.** [Both of those are fixed](a-short-stall-leaves-hot-entries-collapsed.md). A first form of that fix took turns with 0.6.0 on 43 machines, twice each, with a frozen leader and on hosts whose mood changed:

| In the order of the runs | Fixed | 0.6.0 | Fixed | 0.6.0 |
|---|---|---|---|---|
| An entry's p50, ms | 473 | 6,259 | 68 | 6,947 |
| Failed edits | 479 | 8,394 | 0 | 22,795 |
| Failed ordinary calls | 65,631 | 17 | 0 | 295,833 |
| The header's failed calls, of about 6,000 | 3,686 | 4,181 | 1,894 | 4,595 |

**What is left.** The header failed in all four runs, also before the fault. Nearly all the ordinary failures of the first were one driver's, whose host withheld half of its time. And a queued edit still costs more than a calm one, so a leader with little to spare still has two states. [What a queued turn costs](../decisions/client/what-a-queued-turn-costs.md) has the counts and the next steps. The page stays open until real machines show the storm's end.

**Test.** `AbortStormTest` shows the storm in the simulation, and its end. Its story of a leader with little to spare is expected to fail. `hawser bench peak --fault stutter-spell` starts one on real processes.
