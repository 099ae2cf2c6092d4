# Fewer packets and wake-ups

**Status: current.** It goes on from [what a lane pays for](what-a-lane-pays-for.md), and adopts two things that that page turned down.

## The problem

The 20 gateways of full `peak` took 9.5 cores, at half of the rate as at the full one, and the prototype's 3 to 4. Our own packets also doubled the floor of a round trip, and were half of the clients' cost.

## The count

One gateway's part of the port is `peak --scale 0.05 --writers 20 --gateways 1 --secure`, in a network of its own with packets of 60,000 bytes. It has 151 consoles and 7 services, and sends about as many packets as a real one.
These are the sockets' own counters, a second. The machine was busy, so trust the counts more than the cores.

| | Before | The longer beat | And the naps |
|---|---|---|---|
| Frames to consoles | 7,885 | 4,496 | 4,496 |
| Their acknowledgements | 3,688 | 1,905 | 1,901 |
| The consoles' probes and attempts | 856 | 852 | 851 |
| The services' attempts | 2,825 | 2,791 | 2,772 |
| Their acknowledgements | 946 | 958 | 857 |
| Frames with verdicts, and their acknowledgements | 1,520 | 1,530 | 1,553 |
| To and from the stores: bundles, feeds, votes, polls, heartbeats and acknowledgements | 1,093 | 1,100 | 1,080 |
| **All packets** | **18,848** | **13,675** | **13,551** |
| The lane's wake-ups | 1,884 | 2,061 | **474** |
| The lane's cores | 0.429 | 0.364 | 0.315 |
| The clients' loops' cores | 0.858 | 0.759 | 0.736 |
| Ordinary calls, ms: confirmed p50; visible p99 | 4.5; 28 | 4.7; 42 | 5.9; 42 |

The least that this work needs, with a beat that keeps the ordinary calls well under 100 ms, is about 11,000 packets: 4,500 frames and half as many acknowledgements, 750 probes and attempts, a packet each way for each service in each 4 ms, and 700 with the stores. The rest above is mostly the services' attempts, which the client has since begun to gather.

## The beat is 36 ms, because of TCP

Linux acknowledges every second small packet when it is read, and any other after 40 ms at most. It waits less if the socket's own least time to resend is shorter, and ours was 30 ms.

| A console's packets a second | Frames | Acknowledgements | Both |
|---|---|---|---|
| A beat of 20 ms | 50 | 25 | 75 |
| 36 ms, resending after 30 | 28 | 28 | 56 |
| **36 ms, resending after 44** | 28 | 14 | **42** |
| 40 ms | 25 | 25 | 50 |
| 60 ms | 17 | 17 | 33 |

These are reckoned, and the first and third agree with the count. So the earlier trial of 40 ms had sent as many acknowledgements as before, and looked worse than a longer beat need be. The price is that a lost packet of a link is sent again 14 ms later.

Only a *flooded* session waits longer, which is one that has had changes in four beats running. The beat grows with their number, from 70 to 126 on a lane. It is 60 ms while the lane's slots are 5 ms late on average, or a process says that it is `Busy`. That saves a fifth more of the packets for 24 ms more, so it is kept for those that are short of time.

**The watchers of a hot key keep 20 ms** until a lane has 200 flooded sessions, as before, since their class is the slowest. The leader names the hot shares with each answer to a poll. We first meant a gateway to find them by its own sessions' losses. But it sees no turn that goes by a shortcut, and a gateway with only watchers would see nothing.

## A lane wakes every 2 ms

A paced group's first attempts wait for the next multiple of 4 ms anyway, and the beat has slots. So a lane that takes over 1,000 such commits a second sleeps until the next multiple of 2 ms, whatever arrives. The earlier trial napped for 0.8 ms after each read, which was out of step with both, and cost more delay for half of the saving.
Verdicts and reruns come a millisecond later. A lane with a turn or a shortcut does not nap.

## A store's lane

A store has 400 shortcuts, most of which carry nothing. Their ticks were a sixth of a follower's lane on real machines, since all that a tick looks at has left the cache. A shortcut that has been silent for longer than a probe takes is now looked after in every eighth tick. Each of its packets still has its token checked. A hub also no longer checks the order of a feed whose entries it only links, which was a twelfth of that lane.

## On 43 machines

These are medians of the gateways, in one run of each visit. The last has the client's changes too, and the hosts differed far more than the builds.

| | Before | Before, on fairer hosts | After, on bad hosts |
|---|---|---|---|
| Withheld from the median gateway | 11% | 7% | 15% |
| Packets in; out | 8,568; 10,321 | 8,747; 10,743 | 6,487; 7,823 |
| The lane's cores | 0.42 | 0.36 | 0.37 |
| All gateways' cores | 11.2 | 9.2 | 9.7 |

**So a quarter of the packets have gone, but the aim of 6 cores is missed.** On those hosts entries queued, so a lane nearly always had a turn, and seldom napped. Hardly a packet was really lost: the three machines that we looked at resent 0.6 to 3 a second, nearly all of which had arrived. So the later resend costs nothing there.

What stands in the way is flat. In the last run a lane gave 30% to the frames on the beat and 11% to those with verdicts, of which nearly half was the kernel's `send` and a sixth TLS. Reading and passing on attempts took about 25%, feeds and votes 10%, waking 7% and downloads 5%. Other threads took 0.1 cores, and the two gateways with a reader of all shares 0.35 more each. Even with naps we expect about 7.5 cores. Six would take fewer gateways, or fewer bytes: ours send 40 MB a second each, and the prototype's 25.

## What it costs elsewhere

Old and new took turns on one machine of 32 cores, but its host withheld much time, and twice as much from the new build. **The new build was worse in every pair.**

| | Before | After |
|---|---|---|
| Core-seconds withheld | 320; 127; 176 | 342; 400; 213 |
| `peak --scale 0.25 --gateways 5 --secure`: confirmed p50 of `status`, ms | 14.8; 7.0; 6.9 | 38.9; 108; 12.8 |
| `storm`: commits a second | 384; 504; 401 | 160; 152; 232 |
| `schedule`: thousands a second | 26.2; 25.4; 27.8 | 23.0; 23.2; 23.2 |

The first workload follows the time withheld. For the other two we found no cause: with 33 sessions on a lane the beat is as it was, and a group that is not paced has no naps. Three local pairs of `storm`, one after the other on a busy machine, were worse too, by 9 to 52%.
So we ran both builds at once on the same five cores, where they meet the same noise. `storm` then made 120, 116, 340, 269 and 294 commits a second before, and 130, 116, 333, 248 and 303 after. `schedule` made 1,453 and 1,479 before, and 1,128 and 1,490 after. We take the loss for noise, but no quiet machine has confirmed that.

## Not adopted

| Option | Why not |
|---|---|
| [Naps of 4 ms](fewer-packets/longer-naps.patch) | The lane took 0.226 cores for 0.277, in one pair in which the clients' loops fell nearly as much. Each verdict and rerun came 1.2 ms later again, and the hot entries need two or three of those |
| Naps while a lane has turns | A turn would last 3 ms longer, just when entries queue. That storm is worse than the cores |
| Frames with verdicts at least 8 ms apart | By reckoning it saves a twenty-fifth of the packets, and the gateway would acknowledge more attempts by themselves |
| A hub's polls on the connection of the bundles | By reckoning it spares the leader's machine 500 of its 27,000 packets. But a poll is also how a gateway learns that the leader is there |
