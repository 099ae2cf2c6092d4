# On busy hosts the port falls into an abort storm

Reports: K23. Harm: broken promise. State: partly fixed.

**Found by** runs of `peak` on 43 to 500 machines. It had no page until a review of 0.6.0.

**For users.** At full load on hosts that withhold much of their time, turns on a hot share can take so long that its calls queue for seconds and fail, with no fault. A single object that is rewritten 100 times a second falls behind first.

**How it showed.** Calm runs failed 6,420, 18,787 and, on 500 machines, 186,129 calls. On 43 machines with bad hosts, 0.6.0 failed 580,069 in two minutes. An edit waited 3 to 7 s for its turn, and made three attempts. The leader's lane sent the hot writers over 80 MB a second, which was nearly their whole stream a second time. The state outlasted its cause by half a minute or more.

**Cause.** Once entries queue, every edit needs a turn. A turn that had waited cost the leader's lane several times as much as a calm one, so the queue kept itself. Processes with a backlog then shrank their own windows.

**Fix so far.** [Both of those are fixed](a-short-stall-leaves-hot-entries-collapsed.md). A first form of that fix took turns with 0.6.0 on 43 machines, twice each, with a frozen leader and on hosts whose mood changed:

| In the order of the runs | Fixed | 0.6.0 | Fixed | 0.6.0 |
|---|---|---|---|---|
| An entry's p50, ms | 473 | 6,259 | 68 | 6,947 |
| Failed edits | 479 | 8,394 | 0 | 22,795 |
| Failed ordinary calls | 65,631 | 17 | 0 | 295,833 |
| The header's failed calls, of about 6,000 | 3,686 | 4,181 | 1,894 | 4,595 |

**The second fix.** [A turn now costs no more when it has waited](../decisions/store/a-turn-that-has-waited.md). The leader names the keys that have queues, so a queued edit takes one request and one attempt. In the simulation a leader that is four fifths busy works off a slow spell, and the whole berth keeps its rate under a leader with an eighth of its time.

**What is left.** It is no longer a state that keeps itself, but a limit. A hot object needs a handoff of under 10 ms, and the entries a turn of under 53. On bad hosts the header missed that in every run, and on very bad ones the entries did too. On fair hosts, three runs with faults failed no call. On bad ones, [runs of five minutes](../runs/0.7.0/real-machines.md#the-seventh-visit) failed tens of thousands, ordinary ones among them. The page stays open until real machines fail no call where the prototype fails none.

**Test.** `AbortStormTest` shows the storm in the simulation, and its end. Its story in which the header must keep its rate while the entries drain is expected to fail. `hawser bench peak --fault stutter-spell` starts a queue on real processes.
