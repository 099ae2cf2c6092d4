# What a stalled holder may cost a queue

**Status: current.** It goes on from [late-holders](late-holders.md) and [hopeful-turns](../client/hopeful-turns.md).

## The problem

On bad hosts the header made 25 commits a second while the leader was still idle. The prototype made 96 on the same machines. [Stamps](../../runs/0.7.0/real-machines.md#a-handoff-step-by-step) showed that half of a handoff of 15 ms was the holders' own delay, and that two drivers of twenty took 35% of the key's time. A call asked for a short lease only twice. After that it had the key to itself for twice as long each time, and its process was still stalling.

## What was built

1. **In a queue a call goes on hoping.** Once it has waited 30 ms for turns, it asks for what it needs at its best up to sixteen times, or for half of the time that it has left. A stalled process is quick now and then. Outside a queue it hopes twice, as before, so that among a few writers nobody is passed more often.
2. **A late holder that wins ends its rival's turn.** The queue used to wait for the rival's attempt, which could only lose.
3. **The loser's attempt is denied without being admitted.** It used to get a small batch of its own, and the next grant waited for that. An older ticket that only waits no longer holds off a late holder.
4. A hot turn by a gateway has its own usual time. It used to get that of the entries, which was 29 ms on bad hosts.

## In the simulation

[Moods.java](../client/hopeful-turns/Moods.java) has 60 writers on 20 drivers. In the closed loop four drivers are stopped for 30 to 90% of the time, and a hop takes up to 2.5 ms. In the open one three are, at 2 ms and 100 calls a second. Each figure is of one seed and 20 s, and repeats of the closed loop with small changes differed by 0.5 ms.

| | Closed loop: handoff, ms | Open loop: failed calls | The good drivers' mean wait, ms |
|---|---|---|---|
| Before | 15.7 to 16.2 | 123 | 1,845 |
| Changes 2 and 3 alone, with a notice to the loser that returns | 15.7 | 168 | 1,767 |
| Change 1 alone | 12.6 | 27 | 795 |
| 1 and 2, with that notice | 12.3 | 34 | 297 |
| All, with that notice | 11.0 | 9 | 238 |
| **All, without it** | **11.9** | **13** | **206** |
| With the notice and eight tries | 11.5 | 6 | 275 |
| With the notice, and two holders at once | 10.0 | 6 | 141 |
| Three at once, and 24 tries | 8.5 | | |
| Three at once, but hoping only for as long as it had queued | 13.6 | | |
| Two at once, and two tries | 15.5 | | |

So the gain is the hope, and the leader's changes gain only with it. That is why [the last trial](../client/hopeful-turns.md#options) of them found nothing. The notice made `ThreeHopsTest`'s least served writer fall under its bound, with 39 commits against the most served one's 54, and was left out.

**What it costs.** A process that is slow in every try, for a reason that its best round trip does not show, waits up to fourteen tries longer in a queue. Processes that run for a fifth of the time got 1 to 3 commits in 5 s both before and after, while the others' rose from 45 to 55.

## On 43 machines

Each figure is the change of the mean handoff while the variant was on, within one run.

| Variant | Hosts | Handoff | Besides |
|---|---|---|---|
| Two tries in place of sixteen | Middling | +8 ± 10% | |
| The notice to a returning loser | Middling | −9 ± 10% | |
| [Three holders at once](stalled-holders/several-at-once.patch) | Middling | +12 ± 11% | The way to the holder +21 ± 6% |
| Two; three at once, with more tries | Very bad | 27.7 ms became 28.8; 21.8 | The log's round was 4 ms shorter in those phases by chance |
| [A flat lease of 6 ms](stalled-holders/flat-leases.patch), as the prototype's | Fair, with a slow leader | 11.0 ms became 12.6 | Without change 2 |
| That, and 15 ms for entries | The same | 15.0 | Their p50 doubled |
| Entries are raced at 2.5 times their median | Middling | +18 ± 10% | Their p50 +51 ± 18% |
| [The holder polls](stalled-holders/polling-holder.patch) and does not sleep | Middling | +1 ± 10% | |

**Real machines have not confirmed the gain.** The one run with that switch had no driver as bad as the simulation's, and its errors are as large as its effects.

**Several holders at once were our main hope, and lost.** The simulation gave them a tenth, but it has no cost for a frame. On real machines each further holder is three more frames from the stores' lanes, ahead of the one that matters. With a leader that has little to spare, `AbortStormTest` failed calls too. A flat lease fails for the like reason: where the way is slow for all, it only adds runs.
