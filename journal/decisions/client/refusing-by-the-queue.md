# Refusing by the present queue

**Status: current.** It replaces the rule for refusing in [admission](admission.md), with its trends and pauses.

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

A long queue must be cheap. Each sweep looked at every call, twenty times a second. Queued calls are now in a list of their own, which is swept less often the longer it is.

`RecentOutages` stays. It sheds a hot key's backlog after an outage, which no rule on the queue can tell from a slow spell.
