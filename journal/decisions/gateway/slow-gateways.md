# When do processes leave a gateway that still answers?

**Status: current.** It adds to [gateway-affinity](gateway-affinity.md).

## The problem

A process left a gateway only after 375 ms of silence. One whose host withholds 40% of the time, in slices of 5 to 45 ms, is never silent for so long. It kept its processes, and doubled the ordinary p99 of the whole cluster, from 35 to 69 ms.
And a process behind a load balancer could not be referred at all, so [a restarted gateway stayed empty](../../bugs/a-restarted-gateway-stays-empty-behind-a-balancer.md).

## Who judges, and by what

The last two options were built.

| Option | Why not, or why |
|---|---|
| Each client times its probes, and tries others | It cannot tell its own stalls from the gateway's. The rule would be written twice, and in an overload all would look around |
| The lane's lateness | A busy lane is late too. Its processes would take their work along, and make the next one late |
| A fixed limit on stalls | On noisy hosts some gateways are always over it, and the rest get all the load |
| Stalls, against the others' present median | An idle thread measures them, so work does not count. But it scattered the processes on real machines, as below |
| **Stalls, against the others' worst of the last minutes** | It moves nobody where stalls are usual. Both need one number in the heartbeat |

A gateway is slow if, in the last two seconds, it has stood still for 25% of the time, and for two and a half times what four fifths of the others have shown at their worst. That memory fades in about five minutes. It then refers all its processes at once, and takes none.
They go to its neighbours, up to half as much again as the mean, since those have the fewest shares to copy. The referral is marked as urgent, and so is followed even by a process that has just moved. A client of 0.5.0 follows it only if it has not moved for a minute.

Three things keep processes from wandering:

- The others' worst. If all stall, at once or in turn, none is slow.
- At most a tenth of the gateways, or one, are out at once. Those that decide in the same heartbeat can pass that, up to a fifth.
- A gateway stays out for 15 s after its last stall, and others wait 15 s more. Under a quota the stalls come from the load itself, and end when it leaves. So each relapse doubles the first of these times, up to four minutes.

## What went wrong

The first rule was 25% plus one and a half times the others' median at that moment, for up to a third of the gateways. It passed the simulation, in which a bad host stays bad. **Our wrong guess was that real hosts do so too.**
On 46 machines that withheld 12% on average, nearly every gateway lost 25 to 50% for some tens of seconds, each at its own time. The verdicts were true, and useless. The median gateway came to hold 110 shares for 48, and took 4.95 MB/s of feed for 1.9. The readers of all shares were moved again and again, and the busiest stores sent 80 MB/s for 37.

We replayed the withheld time that five runs had recorded, of four to six minutes each. That stands in for the meter, and probably overstates on idle machines. The figures are verdicts:

| The hosts withheld this part of the time wanted | 19% | 19% | 18% | 6% | 6% |
|---|---|---|---|---|---|
| The first rule | 21 | 32 | 45 | 33 | 19 |
| The others' present 80th percentile | 5 | 3 | 16 | 16 | 16 |
| The median of their worst in a minute | 16 | 6 | 14 | 14 | 17 |
| **The present rule** | 0 | 0 | 0 | 2 | 2 |
| That, and a second verdict on means of 20 s | 1 | 0 | 2 | 3 | 4 |

**On such hosts the present rule does not leave a gateway that loses 40%.** We added one to each replay. No rule that we tried beside it usually found it in under 40 s, since those hosts do as much to all gateways. So the goal is met on quiet hosts only. The present rule has not run on many machines.

## Why it takes two seconds, and not one

The goal was a second. The meter samples every 20 ms, and a host that withholds 40% makes it miss about 35% of them. On real machines the worst healthy gateway lost 10%.
We estimate the standard deviation of a second's samples at 5 points for the healthy one, so it would pass 25% every few minutes, and send 170 processes away for nothing. With two seconds that is over four deviations.
A gateway with 60% of the time fails no call, so we chose the later verdict.

## Behind a balancer

| Option | Why not, or why |
|---|---|
| Dial again, and take whichever gateway comes | It needs no new field. But to fill one gateway of twenty, most processes of the others must move. Where the address leads to only one gateway, they reconnect for ever |
| Move to the advertised address | It may be out of reach, or meant for others |
| **A welcome names its gateway, and the process dials until a sought one comes** | A wrong dial costs a handshake, and the present session goes on. It also serves mapped ports and other names |

The search ends once one wrong gateway has come four times, and the process then declines for ten minutes. That bounds it without knowing how many gateways there are.
Such a process is not referred for its shares, as each first open would take as many dials as there are gateways.

## Measured

All are single runs on three cores of a very busy machine.

| | Result |
|---|---|
| `bench peak --scale 0.02 --rate 0.5 --gateways 3 --fault stutter-gateway` | No failed call. Ordinary calls were normal after 2 s, and the hot ones after 1 s |
| The same with `--fault freeze-gateway`, whose handling is unchanged | No failed call, and normal after 0.67 s |
| 60 pages behind a round-robin balancer, 16 s after a restart | 22, 23 and 17 sessions. Before, 30, 30 and none after 50 s |
| `SlowGatewayTest`, two minutes each: all gateways lose 40%; one 10%; one 40% and the others 25% | No referral |

## What is left

- The five messages about routes were not merged into one. Clients of 0.5.0 need them all for one more release, and the client's own rules are for splits, in which its gateway cannot choose for it.
- A gateway whose network is slow, and not its processor, keeps its processes. So does one that has no other of its kind.
- A process behind a balancer whose gateway is silent has no second address to ask, and dials again only after 1.5 s.
