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
