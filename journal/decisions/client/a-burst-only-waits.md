# A queue refuses nothing until it would miss a deadline

**Status: partly replaced.** A queue that keeps growing [is now cut](cutting-a-growing-queue.md) long before that. It changes when [refusing-by-the-queue](refusing-by-the-queue.md) begins, and keeps the rest.

## The problem

That rule cut every queue at two thirds of the time that a call had left. So it refused calls of a burst that would have committed, which 0.5.0 had promised not to do, and a failover could build up only 6.7 s of backlog. Letting the queue reach the deadline had been tried, and was much worse in a lasting overload, where every call then came to the front with no time for its turns.

## Options

| Option | Verdict |
|---|---|
| Refuse only while the queue grows, as 0.5.0 did | A key's line has about five calls, so its growth is chance. Callers that try again look like growth |
| Serve the newest call first while a queue stands | New calls would be normal at once after a stall. But a write waits for the first runs of its thread's earlier calls, so the order of writes forbids it |
| Refuse nothing until a call has really run out of time | It needs no forecast. At twice the capacity that takes 20 s, by when the queue holds two deadlines' work |
| **Refuse nothing until a call is forecast to miss its deadline, and from then on cut at two thirds** | Chosen |

The two thresholds are one rule with a memory. It forgets when the queue is empty, or has refused nothing for 6.5 s. It is kept for each length of deadline, or one hasty call would end the promise for the patient ones. The first forecast leaves out twice the square root of the calls ahead, as a short line may be lucky.

`HotKeyBacklogTest.aBurstOnlyWaits` has 0.5.0's burst again, six times the usual rate, of which the last rule refused 21 calls. No test of a lasting overload had to change. The queue is half as long again for the first seconds of one, and then loses a third at once.

**Not won back:** a lasting overload still keeps two thirds of a deadline waiting. A shorter queue would refuse callers that try again, for as long as they do.

## Is the window a limit?

[A probe](a-burst-only-waits/window-probe.patch) prints each queued process's limit and delays. On four cores that other work kept taking away, a service's limit fell to 30 attempts, at 400 commits a second, while its probes took 2 ms and its attempts 60 to 150. That looked like a window which mistakes stalls for a queue.

So we [switched four rules](a-burst-only-waits/wider-windows.patch) every four seconds, within one run of `peak --scale 0.02 --rate 16 --writers 4` that was overloaded throughout. Servers and driver shared four cores of a very busy machine. Each rule had seven or eight spells, and those varied by a fifth.

| An interval is slow if | Less delay while attempts lose | Commits a second | Denials for a commit |
|---|---|---|---|
| **Over half of its attempts are (kept)** | **Yes** | **8,000** | **0.13** |
| The same | No | 7,000 | 0.15 |
| Seven eighths are, and the cut goes by the quickest | Yes | 7,400 | 0.16 |
| The same | No | 7,300 | 0.17 |

No wider window carried more. Where cores are short, the denials cost more than the idle moments.

On 46 machines, with a leader that was no longer saturated, an ordinary call queued for 0.02 ms on average. When that leader froze, no ordinary call failed, and the probe showed this for the services:

| Second after the freeze | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Processes with a queue | 133 | 144 | 114 | 14 |
| Their attempts in flight | 46,000 | 26,000 | 7,700 | 950 |
| Their queued calls | 3,300 | 29,000 | 27,000 | 3,300 |
| Denials for a commit | | 0.14 | 0.08 | 0.03 |

The successor's thread ran or awaited a core for 93% of each of its first three seconds, so the windows did not limit it. They shut only once attempts come back, which is why a whole second's calls were in flight. Shutting them during the stall would have spared about 3,000 denials, or a twentieth of a second, and was not built.

## What a backlog costs the process

One profile of the driver at `--rate 24`, with 65,000 calls queued:

| | Of the driver | What was done |
|---|---|---|
| Folds on the folder | 14% | A late folder took its oldest fold, which the loop was about to do itself, and finished it in vain. It now takes the newest, and drops one that is overtaken |
| Folds on the loops, as the folder was late | 8% | |
| The collector | 11% | A call that has not lost no longer has a turn or retries |
| Offering and refusing the excess | 7% | Nothing |
| Sweeps | 2% | A sweep of the queue reads one object for a call, where it read six |

The machine was too busy to time these one by one. **The goal of 95% of the capacity is not shown.** Three runs of `--fault overload` kept 68 to 69%, and one before these changes 79%, but other work took a changing part of their cores.

## Where an overload's time goes now

Three runs of `peak --scale 0.02 --writers 8 --fault overload`, at `--rate` 3 or 4 on five cores of a very busy machine, kept 68%, 76% and 77%, and were normal after 35, 14 and 10 s. The second was profiled. These are cores, over ten seconds each.

| | At the usual 4,800 a second, afterwards | Overloaded, at about 5,500 |
|---|---|---|
| The driver's loops and folder | 0.80 | 0.73 |
| Its bodies and callbacks | 0.18 | 0.33 |
| Its collector | 0.06 | **0.55** |
| Its compiler | 0.02 | **0.58** |
| The servers' compilers | 0.30 | **0.68** |
| The servers' other threads | 1.30 | 1.63 |

So next to nothing is spent on calls that fail: an ordinary commit took 1.06 to 1.17 attempts, and 303 calls ran out of time, for 142,616 that were refused. The compilers had been nearly as busy before the overload, so they lower the capacity too.

What the overload adds is the collector. The driver's has no generations, and in the third run its marking grew from 70 to 900 ms as the queues filled, until one cycle followed the next. A queued call is about thirty objects, on several linked lists.
Making six of those only when the call is let in would win back perhaps a tenth of a core, which this machine could not have shown, so it was not built. A shorter queue would win back all of it, and would refuse [callers that try again](refusing-by-the-queue.md#what-it-costs).

Refusals also went on for about ten seconds after the overload, while the queues drained. **Both goals are still missed.**
