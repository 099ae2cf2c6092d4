# A failover at full load fails calls

Reports: K21. Harm: broken promise. State: fixed.

**Found by** a run of `peak` on many machines with `96ddfe8e`, in which a frozen leader cost a stall of 1.3 s and 207 failed calls.

**How it showed.** The leader was near its limit, its successor took many seconds to catch up, and calls were refused as overloaded meanwhile.

**What was tried.** In the simulation, twenty processes offered 800 calls a second, and the leader froze, with the stores short of processor time in eleven degrees. Calls failed only in the three worst, all of which fail calls without any freeze too. That is [an overload](overloaded-stores-leave-outcomes-unknown.md).

On five real cores, `peak --gateways 2 --scale 0.01 --rate 5 --writers 4 --fault freeze-server` made 3,004 commits a second, stalled for 513 ms and failed no call. That is one run at a twentieth of the port's load, and neither try had 400 writers on one object.

**Test.** `BusyStoresTest.aFrozenLeaderFailsNoCallThoughTheStoresAreNearTheirLimit` passes, with twelve of twelve seeds.

**Cause.** A later run failed 196,657 calls. A gateway refused what would wait 3 s or did not fit its budget, and a process emptied its queue after 6.5 s of growth, whatever time the calls had left.

**Fix of the early refusals.** [One rule](../decisions/client/refusing-by-the-queue.md) that goes by the call's deadline. An attempt that finds no room in a gateway is sent again.
`OverloadTest.aNewLeaderThatTakesEightSecondsToComeUpToSpeedFailsNoCall` replays the seconds of that run, and `BusyStoresTest.norIfItsSuccessorIsSlowForSecondsAndTheLanesRunOutOfRoom` has the gateway's part.

**What was left.** With that rule, a frozen leader on 46 slow machines still [failed 282,765 calls](../runs/0.6.0/real-machines.md#faults). No ordinary call failed in the first three seconds, but the successor stayed under the offered rate for twenty. With a cheaper leader no ordinary call failed in one run, and 11,279 calls failed in another, whose hosts were bad and whose header was failing before the strike. Only a benchmark shows it.

**Later work.** [A profile](../decisions/host/what-a-change-of-leader-costs.md) put the long dips down to successors on slow machines. The better follower now succeeds, half of the gateways no longer ask the frozen leader for their feed, and a backlog no longer has every page of the shares copied. At full size, one run with a frozen leader and one with a rolling restart then failed no call. One on bad hosts, with two hand-overs before the freeze, failed 3,237.

**Why it is closed.** One cause remained: [a successor that stayed slow for over 6.5 s could have the backlog cut](a-slow-spell-has-calls-cut-that-had-time.md). We then froze the leader in the simulation, whose stores paid for their work. They carried 600 ordinary calls a second, 200 edits of hot entries and 40 of the header, and could carry about 1.3 times that. Each row is one seed.

| Load | The successor | Failed calls | The longest wait, s: ordinary; the header |
|---|---|---|---|
| 1.15 times that | Is as quick | 0 | 2.2; 4.8 |
| As given | Has half the speed for 8 s | 0 | 1.7; 7.2 |
| As given | Has a third for 4 s, and half for 10 more | 449, all on the hot share | 4.0; 9.7 |

In the last row the header got about 10 commits a second of the 40 that it needs, so its calls could not meet their deadlines under any rule. That is a slow leader, with or without a failover, and stays open as [the storm](the-abort-storm.md), like the failures on bad hosts.
In these runs the old leader woke after 10 s, and its successor then stood still for 2 s. We infer that it paid for sending the missed log, at the story's price of a microsecond a byte, and did not look for that on real processes.
Two runs on four real cores tell nothing, as other work had overloaded them before the strike.

**Tests of that.** `AbortStormTest.aFrozenLeaderFailsNoCall…` has the hot berth at over four fifths of its leader, and `BusyStoresTest.norIfItsSuccessorStaysUnderTheOfferedRateForTwelveSeconds` has ordinary calls. They guard what earlier fixes won, and neither was seen to fail.
