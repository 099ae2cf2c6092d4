# Cutting a queue that keeps growing

**Status: current,** but without a surge [no course is drawn any more](../../bugs/a-slow-spell-has-calls-cut-that-had-time.md). [Later runs](../../bugs/an-overload-costs-more-than-before.md) were worse than those below. It comes before the rule of [refusing-by-the-queue](refusing-by-the-queue.md), which stays for queues that do not grow, and settles [the options for shedding](what-a-queued-turn-costs.md#shedding).

## The problem

A queue refused nothing until it held a deadline's work, and then kept two thirds of that. So [an overload](../../bugs/an-overload-costs-more-than-before.md) left seven seconds of backlog, and the hot share stayed in its storm throughout. The tests seemed to exclude each other. The backlog must be gone 3 s after an overload, so it holds 1.5 s of work. But 6,000 callers that try again need 6 s, within a second of its end.

## The rule

They exclude each other only for a rule that looks at the queue's length. **Only an overload keeps a queue growing.** A burst and a stall stop, and callers that try again stop coming once they are in. So the queue takes every call, and `Growth` watches its length in periods of 250 ms. If it keeps growing, it is cut to a quarter of a second's work at one stroke. Between two strokes the queue finds out anew which kind of load it has, and no refusal ever counts as growth.

| A cut needs | Why |
|---|---|
| At first, growth throughout 6.5 s, or throughout 3 s in which a fifth more calls come than the process has lately got through | A stall or a slow spell of 4 s at the usual load is neither |
| A service that is not picking up | A successor once took 8 s to come up to speed |
| For 6.5 s after a cut, growth over half a second or more | That keeps the queue near a second of work |
| Growth beyond chance | A console starts six calls a second |
| A course, drawn 13 s ahead, for a wait of 10 s, or two thirds of that after a cut. Growth that fades is taken to go on fading | Callers that try again approach a length, and an overload does not |
| A queue that is at its longest | Refusals stop with the overload |

A process watches all its calls, and those that have had to wait in each share. One key's line has too few calls to judge, so the share's verdict cuts each of its lines, by that line's own rate. A call whose deadline is longer than the course stays.

A gateway cannot take back what it holds. It takes no more while its queue has grown for 6.5 s. And a session that keeps finding no room while its attempts are being served may have only 256 waiting.

## Options

| Option | Verdict |
|---|---|
| Refuse while the oldest request for a turn is a second old | It refuses bursts and slow spells |
| The leader judges | We had meant to try this first. But a leader sees one request for each key and process, and not the calls behind it, so it cannot see the offered load. It would also need a message |
| Refuse at the entrance while the queue is over its limit | It is cheaper for each refusal. But it never learns that the callers would have fitted in, and it goes on refusing after the overload |
| Every cut needs 3 s of growth | It has no state. But it leaves up to 3 s of work, and the tests allow 1.5 |
| **Strokes, which come sooner once there has been one** | Chosen |

## What went wrong

- **Callers that wait as they are told stayed refused.** They come back after half a second or more, so for that long they look just like an overload. No rule can tell them from one without holding more than 1.5 s of work. So the short leash lapses every 26 s, and a first cut must be earned anew. `OverloadTest.thoseThatWaitAsTheyAreTold…` has five such crowds.
- **Chance cut small queues.** At first both halves of the span had to grow by two deviations. `GrowthTest` had a wrong cut within 130 seeds for each of four sizes, since 4 s of trouble reach into both halves of 6.5 s. Now both ends must grow, and the course goes by the calmer one.
- **Seven keys that are served in step** leave gaps of most of a second, in which 20 callers that try again looked like growth. Chance is now judged by the service of the last 3 s, and the queue must be longer than before, and not just as long.
- **A cut put off the next for three seconds.** The calls that it had ended counted as the queue's length until their callers had heard, so the queue was not at its longest again for that long. Only real processes showed it, as the tests' callers hear at once.
- **The deadline's rule refused the header after a slow spell of 4 s,** in up to two seeds of twelve of `AbortStormTest`. A key's line forms in the spell, and so has never seen its usual rate. Until it has stood for a whole deadline, it is now taken to be able to go three times as fast. All twelve pass.

These are 20,000 draws of a queue with random arrivals and service, which is noisier than a real one. Trouble is 1 to 4 s of no, a quarter or half of the service, at a load of 70 or 85%. A burst is four times the capacity for up to 2 s.

| Calls served a second | Wrong cuts: trouble; burst | At twice the capacity: first cut, s; work left, s | At four times |
|---|---|---|---|
| 2 | 0; 0 | Hardly ever | 13.3; the deadline's rule decides |
| 7 | 1; 3 | 14.7; the deadline's rule decides | 3.6; 1.5 |
| 20 | 2; 2 | 6.3; 1.2 | 3.1; 1.3 |
| 60 | 1; 0 | 3.4; 0.7 | 3.1; 1.2 |
| 400 | 0; 0 | 3.1; 0.6 | 3.1; 1.0 |

With one deviation at the ends, a queue of 20 was cut after 4.3 s, but wrongly 356 times.

## Measured

These are all the runs of `peak --scale 0.25 --gateways 3 --fault overload --duration 60s`, on 32 quiet cores. Other work on speed went in between the rows, and there was no time for the old rule beside them, so they do not show this change by itself.

| | Capacity, a second | Offered | Commits, of the capacity | Normal after, s: all calls; entries; the header |
|---|---|---|---|---|
| 0.6.0, earlier | | | 58 to 78% | 12 to 14 |
| Cuts | 63,200 | 120,700 | 91% | 4.8; 3.8; 6.8 |
| The same, profiled, on a host that withheld some time | 60,600 | 121,100 | 84% | 5.8; 4.8; 6.8 |
| **No cut is put off, and a slow key keeps only its holder** | 58,100 | 104,100 | **97%** | **2.8**; 3.8; 5.8 |
| The same | 67,000 | 116,600 | **94%** | **2.8**; 2.8; 4.8 |

In the last two the overload itself raised the capacity, so the offer was only 1.8 and 1.7 times that.

**The header is still late.** Each of its 400 processes keeps its oldest request for a turn, so that no writer starves. While the machine is full, the header gets 20 to 80 commits a second, and it works that queue off only once the other calls have drained. **The hot share is kept short, but not quick:** an edit's turn took 0.9 s on average and 6 s at p99, and the entries made 1,000 to 3,400 commits a second, as their holders took 34 ms. The drivers' collector took 3 cores in the overload, and 0.3 after it.

On four cores of a busy machine, at `--scale 0.02`, the old rule kept 72% and was normal after 6.8 s. Four runs with cuts kept 32 to 87%, and were normal after 1.7 to 6.8 s. In the worst, the services' bodies waited seconds for the threads that they shared with the consoles. We did not trace that.

There, at 4,900 commits a second or about 70% of the capacity, one run each of `freeze-server` and `stutter-spell` failed no call. `OverloadTest.troubleOfUpToFourSeconds…` has stalls, slow spells and a starved process at 70 and 85%.

## What it costs

- A raised load that lasts over 3 s is refused, though its calls might have met their deadlines. So is a cluster that serves under about two thirds of the usual load for over 6.5 s.
- A load under about one and a half times the capacity is cut only once its queue holds several seconds.
- A call that is cut has waited up to a second, and has been on the loop, where one that the entrance refuses has not.

## The window

`Limiter` falls to what carries the best recent rate at the allowed delay. If the delay is a slow disk or link, that only costs commits: at 400 ms a third of the load got through, until the delay was believed after 7.5 s. With the rule above, that would have ended in a cut.

One process cannot see whose doing a delay is, but it can try. A second after the fall, it doubles the limit. If the delay rises by less than half, it takes what carries its best recent rate, and otherwise it falls back and waits another second. It does not try while it surges, has a convoy, or is held back by its gateway. So it never asks for more than it used to get. `OverloadTest.aDelayThatIsNoQueueSoonCostsNoCommits` failed at 200, 400 and 800 ms without that.
