# A failover at full load fails calls

Reports: K21. Harm: broken promise. State: open, without a test.

**Found by** a run of `peak` on many machines with `96ddfe8e`, in which a frozen leader cost a stall of 1.3 s and 207 failed calls.

**For users.** If the leader is near its limit, its successor takes many seconds to catch up, and calls are refused as overloaded meanwhile.

**What was tried.** In the simulation, twenty processes offered 800 calls a second, and the leader froze, with the stores short of processor time in eleven degrees. Calls failed only in the three worst, all of which fail calls without any freeze too. That is [an overload](overloaded-stores-leave-outcomes-unknown.md).

On five real cores, `peak --gateways 2 --scale 0.01 --rate 5 --writers 4 --fault freeze-server` made 3,004 commits a second, stalled for 513 ms and failed no call. That is one run at a twentieth of the port's load, and neither try had 400 writers on one object.

**Test.** `BusyStoresTest.aFrozenLeaderFailsNoCallThoughTheStoresAreNearTheirLimit` passes, with twelve of twelve seeds.

**Cause.** A later run failed 196,657 calls. A gateway refused what would wait 3 s or did not fit its budget, and a process emptied its queue after 6.5 s of growth, whatever time the calls had left.

**Fix of the early refusals.** [One rule](../decisions/client/refusing-by-the-queue.md) that goes by the call's deadline. An attempt that finds no room in a gateway is sent again.
`OverloadTest.aNewLeaderThatTakesEightSecondsToComeUpToSpeedFailsNoCall` replays the seconds of that run, and `BusyStoresTest.norIfItsSuccessorIsSlowForSecondsAndTheLanesRunOutOfRoom` has the gateway's part.

**What is left.** With that rule, a frozen leader on 46 slow machines still [failed 282,765 calls](../runs/0.6.0/real-machines.md#faults). No ordinary call failed in the first three seconds, but the successor stayed under the offered rate for twenty. With a cheaper leader no ordinary call failed in one run, and 11,279 calls failed in another, whose hosts were bad and whose header was failing before the strike. Only a benchmark shows it.

**Later work.** [A profile](../decisions/host/what-a-change-of-leader-costs.md) put the long dips down to successors on slow machines. The better follower now succeeds, half of the gateways no longer ask the frozen leader for their feed, and a backlog no longer has every page of the shares copied. At full size, one run with a frozen leader and one with a rolling restart then failed no call. One on bad hosts, with two hand-overs before the freeze, failed 3,237.
