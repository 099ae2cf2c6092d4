# Refusing by the present queue

**Status: partly replaced.** Refusals now [begin later](a-burst-only-waits.md), and the rule that allowed less delay [is gone](../../bugs/a-short-stall-leaves-hot-entries-collapsed.md). It replaces the rule for refusing in [admission](admission.md), with its trends and pauses.

## The problem

On 46 machines an election of 0.44 s failed 196,657 calls, nearly all as overloaded. The next seconds had made 1, 3, 6, 9, 12, 19 and 40 thousand commits, of 58 thousand that were offered. So the backlog was at most 5.5 s of work, and every call could have met its deadline of 10 s. Reading the code showed three ways to refuse them.

1. **A gateway judged its queue against 3 s,** and not against any call's deadline.
2. **A gateway's budget was final.** Two sessions may have 5,461 attempts each in a lane. At 20,000 a second each, a stall of 0.3 s failed calls.
3. **After 6.5 s of growth a process expected the growth to last 13 times as long,** and emptied its queue. It had by then also forgotten the rate from before the fault.

The same rule counted refusals as growth. So callers that try again [kept themselves refused](../../bugs/refusals-outlast-their-cause.md), and it had gained four kinds of pause against that. It refused nothing while the queue did not grow, so [a deep queue ran every body in vain](../../bugs/a-deep-queue-commits-nothing.md).

## The rule

A call is refused if those ahead of it would take over two thirds of the time that it has left, at the queue's best rate of the last 13 s. The queue must have stood for two thirds of the call's deadline, and its first four calls always stay.
`WaitForecast` has that for the process's queue, its lines and a gateway's groups. It keeps no history but the rate.

- **Two thirds.** A half would have refused the end of the backlog above, and the 6,000 callers of the open bug. More leaves too little for a turn, as the table below shows.
- **13 s.** With 6.5 s, the seconds above give 316,000 calls at 40,000 a second, which is 7.9 s. With the rate from before the fault it is 5.5 s.
- **A line is not judged while the process's own queue has a backlog.** It is new, and knows no better rate than that of the slow spell. Without this, `aSlowSpellOfFourSecondsCostsTimeAndRefusesNothing` refused calls on its hot key.
- **No room in a gateway is no refusal of the call.** The gateway sends `HoldBack` first. A process that has been held back sends the same bytes again after 250 ms, while a third of the deadline is left. That needs no new message, and older clients behave as before.
- **The front of the queue needs more time than sending does,** by twice the longest recent run.

## What it costs

**A lasting overload now keeps two thirds of a deadline's work waiting,** where the old rule kept next to none. No rule can have both that and refusals that end at once. Callers that try again look just like an overload until all of them are let in, and nothing tells a queue when the overload has ended.

| `HotKeyBacklogTest` | Old rule | **Two thirds** | 0.87 of the time left | 1.1 | Two thirds, after standing for a whole deadline |
|---|---|---|---|---|---|
| Four times the capacity: p99, s | 2.5 | 8.8 | 10.0 | 10.1 | 9.9 |
| Of its 14,286 calls, ran out of time | 0 | 0 | 376 | 1,054 | 238 |
| A burst whose last calls need 8.7 s: refused, of 4,761 | 0 | 21 | 9 | 2 | 11 |
| 1,200 callers that try again: commits in the ninth second after | | 349 | 142 | 92 | 392 |

So a queue that is allowed to reach the deadline is much worse than one that is cut early, and no setting lets that burst through whole. Six tests that demanded a short queue or an early refusal [were changed](../../changed-tests/refusing-by-the-queue.md).

A long queue must be cheap. Each sweep looked at every call, twenty times a second. Queued calls are now in a list of their own. At first that was swept after 8 µs for each call, on a guess of 80 ns a call. A call takes about 1 µs, as it is out of the cache, and sweeps still took 29% of the loops in an overload.
The list is now swept once a second, unless a deadline in it is near or a share is out of reach. That left 14%.

`RecentOutages` stays. It sheds a hot key's backlog after an outage, which no rule on the queue can tell from a slow spell.

## Where an overload loses its capacity

The rule alone did not end the collapse. On 32 quiet cores, `peak --scale 0.05 --warmup 15s --duration 80s --fault overload` still kept 38%. [probes.patch](refusing-by-the-queue/probes.patch) prints each second's stages, endings and threads' times. These are thousands, in both drivers together.

| Second of the overload | Commits | Runs | Waiting in order or in line | Refused for a stale view | The collectors' cores |
|---|---|---|---|---|---|
| 0 | 35 | 47 | 0 | 0 | 1.2 |
| 6 | 15 | 27 | 10 | 0 | 3.8 |
| 12 | 5 | 21 | 34 | 9 | 3.7 |

**1. A flood of runs filled the heap.** We had suspected the queue's own memory. A histogram of a small run showed 189,000 calls, of which the loops knew 30,000, and 89,000 runs with their snapshots.
A loop that is short of time falls behind with its view. On a view that stands still, a new call ran its body at once and was not refused, in case it needed no fresh view. So all that was offered ran, and waited for the loop with its snapshot, which put the loop further behind.

Calls on their way to the loop now count as queued once they are over 1,024, and no body runs meanwhile. A call that reads and writes also drops its snapshot after half a second in the queue or behind earlier writes.
With `peak --scale 0.02 --rate 25` on four cores, the two together left 377 runs in memory, and the commits rose from 2,090 a second to 5,536. Each is one run. TypeScript has one thread, and so no such flood.

**2. The allowed delay made conflicts.** We switched the queueing that `Limiter` allows every 4 s, within one run of `peak --scale 0.02 --rate 14` on four busy cores.

| Allowed, ms | 120 | 50 | 20 | 8 |
|---|---|---|---|---|
| Commits a second | 14,400 | 14,000 | 15,100 | 17,500 |
| Runs for a commit | 1.61 | 1.44 | 1.26 | 1.23 |
| Calls that await turns | 1,840 | 1,930 | 540 | 200 |

Each spell inherited the convoy of the one before, so the middle columns are on the low side. A process that has had a backlog for a second, and loses over one attempt in twelve, now lowers the allowance towards 15 ms.
Other processes keep 120 ms, since on many machines an ordinary commit takes longer than that floor through no fault of theirs. Much the same [once lost](steady-overload.md#options), with many groups. On 32 cores it gained nothing by itself, as the flood hid it.

**3. The compiler** takes up to a core in each driver for as long as a first overload lasts. That is left.

## The result, and what is left

**The goal of 95% is missed.** These are single runs on 32 cores. The last one's host withheld a ninth of its processor time.

| | Capacity, a second | Offered | Commits | Normal after, s | Stale view; too late |
|---|---|---|---|---|---|
| The rule, and cheap sweeps | 35,800 | 49,800 | 38% | 15.7 | 191,000; 94,000 |
| And less delay, with probes | 35,500 | 51,700 | 37% | 18.7 | 173,000; 118,000 |
| And no flood | 34,600 | 68,100 | **50%** | 6.8 | 38,000; 650 |

That run had no probes. The small one after the last fix still had 60,000 calls queued, a collector on half a core, and loops that spent a third of their time on staging and folding changes. So the next suspects are the queue's memory, which is about 1.3 KB a call in some thirty objects, and the hot share's lines, which are not cut while their process has a backlog. Their calls end as conflicts at their deadlines, 22,000 times in the last run.

`peak --scale 0.02 --rate 7 --writers 8 --gateways 1 --fault freeze-server`, with all processes on four busy cores, made 8,400 commits a second and failed no call. Ordinary calls were normal after 1.7 s. That is one run, and has no control.

## A slow gateway

New calls waited once a probe was half a second overdue. In `BusyGatewayTest` the onset of an overload then made views 4.2 to 5.1 s old, against a limit of 5, so an unrelated change of timing failed it. At a quarter of a second they are 3.2 s old with each seed.
