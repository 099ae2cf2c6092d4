# Overloads that outlasted their cause

**Status: partly replaced.** The trends and pauses gave way to [refusing-by-the-queue](refusing-by-the-queue.md).

**Three rules of admission could prolong or fake an overload, and all three are mended. The goal of 95% of capacity at twice the offer is still missed: we measured 76 to 86%.**
The run that [twice did not recover](../store/one-log-intake.md#overload) has not been repeated on a quiet machine since.

[probes.patch](recovering-from-overload/probes.patch) has the instruments. Its `timeline.py` prints the calls in each stage, the limits, the drivers' heaps and the busiest threads every two seconds. With `-Drepeats=3` a driver repeats each refused call three times, 200 ms apart.

## Reruns hid a backlog from the limit

We ran `peak --gateways 3 --scale 0.06 --rate 6 --writers 8 --fault overload` on 32 cores, of which the host withheld nearly half. So even the usual rate was an overload.
In one run 21,000 attempts were in flight at 10,500 commits a second, which is over a second of queue. Yet the busy processes measured 0.35 s, and their limits had grown from 600 to 1,800. In another they grew to 3,300. A commit took 1.3 to 1.7 attempts.

A lane holds first attempts back, and lets reruns pass. After one slow round, `Limiter` ignored all that was sent before. So the next round had only reruns, and was quick, and the second slow round that cuts the limit never came.
Attempts that had waited long also mostly lost, and only commits were timed.

Now an older attempt that comes back starts the round anew, and a slow denial counts as a slow attempt. A quick denial does not count, as it may not have been through the log, and would understate the idle time.
`LimiterTest.rerunsThatOvertakeABacklogDoNotHideIt` and `limiter.test.ts` have the case. Its gain on real processes is not measured, since our smaller runs never reached that state.

## Callers that wait a random time were not let in

A pause of refusals ended the trend only if one of its periods had no growth at all. Callers with jittered waits trickle in for longer than 1.5 s, and then the refusals emptied the queue again.
In `WaitForecastTest`'s queue, whose capacity is steady, they were refused 48,000 to 118,000 times after the pause that should have let them in. Now a period of a pause ends the trend if it brings under a quarter of the usual growth.

On real processes chance ended it sooner. By [Repeaters.java](recovering-from-overload/Repeaters.java), in turn, the last refusal came in second **1, 8 and 4** after the overload with the old client, and in second **1, 1 and 1** with the new.

The cost is that a mild overload's trend is ended by chance a little more often, which lets its queue grow for some seconds. On paper the rule finds callers whose mean wait is under about 0.9 s. A larger part than a quarter would reach further, and misjudge more true overloads.

**A wrong guess.** We made this change for `HotKeyBacklogTest.norAreCallersThatTryAgainALittleLater`, which was said to fail with two seeds of eight. It passed with 32 of 32 both before and after, and of the eight whose refusals we counted, seven were exactly alike. Its refusals still last 2 to 6 s, as each process has too few calls to show a change.

## Tiny deadlines faked a trend

A call that runs out of time in a line counts as growth. Two threads with deadlines of 3 to 100 ms so kept a trend alive, and in a rolling restart two patient calls of a process with four threads were refused.
Now only deadlines over half a second count. `HotKeyBacklogTest.callsWithTinyDeadlinesDoNotGetPatientOnesRefusedInAStall` failed before.

## Stale views were probably a full heap in a driver

With `--scale 0.02 --rate 4` and half the driver's usual heap, we got the same picture as in the runs that did not recover: an idle leader, views that stood still, and 200 commits a second to the end. The collector logged 5,500 allocation stalls.
Class histograms of a second run showed no leak in the client: about one version of each copy, and 35,000 waiting calls in about 80 MB. With the usual heap, five of the six overloads below also had 17 to 228 stalls.

By reading, the benchmark could keep itself there. Each console's read waited for a background thread with its snapshot, so a driver that fell behind pinned old copies, and fell further behind. The read now takes its snapshot when it runs. We have not shown that this was the cause.

## Goodput

`peak --gateways 1 --scale 0.01 --rate 3 --writers 4 --warmup 8s --duration 45s --fault overload`, with repeats, and with the store's code interpreted so that it is the limit. The runs alternated on six cores of a machine whose load rose from 80 to 280.

| | Capacity, a second | Goodput | Normal after, s |
|---|---|---|---|
| Before | 6,200; 5,300; 5,800 | 94, 77, 71% | 1.4; 1.4; 1.3 |
| `24ec7124d`, which has other changes too | 6,300; 4,100; 5,100 | 82, 86, 76% | 1.3; 1.4; **7.4** |

These cannot tell the two apart. In the last run the overload ended with 15,000 calls queued, probably in a pause, and a queue that shrinks is not refused.

A commit takes 1.04 attempts at the knee, and 1.15 behind the 120 ms of queue that the limit allows. That alone is a tenth of the goodput in so small a port. Less queueing was not tried again, as it [once did badly](steady-overload.md#options).

## A follower that returns

`peak --scale 0.05 --rate 0.5 --writers 4 --gateways 1 --warmup 10s --duration 25s` has 100,000 containers and 1,460 commits a second. On the same cores, no call failed, and the run counted as normal throughout.

| Fault | Longest wait of the whole run, ms | Worst class's p99 |
|---|---|---|
| `freeze-follower` | 49; 69; 59 | 34; 36; 29 |
| `empty-follower` | 54; **204**; 100 | 38; 86; 47 |

The worst second of the run with 204 ms came seven seconds after the return. Two million containers were not tried.
