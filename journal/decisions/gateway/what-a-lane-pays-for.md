# What does a lane pay for?

**Status: partly replaced.** [Fewer packets](fewer-packets.md) has since stretched the beat, and let the lane nap. This page goes on from [copies](copies.md), and corrects that page's estimate of what a frame costs.

## The problem

At full `peak` on 46 machines, the 20 gateways took 11.6 to 11.8 cores, and the prototype's 3.4 to 4 without TLS. The aim was 6, and 35% for any thread. **Both are missed.** After the changes below they took 11.5, and the median lane 41%, on hosts whose mood hides a gain of a tenth.

## What the real machines say

[A patch](what-a-lane-pays-for/switches.patch) changed one thing every two seconds, in one run of 110 s of `fba6a9ca8`. The leader had switches of its own, with another period. [These](what-a-lane-pays-for/phases.py) are medians over all gateways and periods, and the last two rows over about 22 seconds each.

| A second | As shipped | A beat of 29 ms | Of 40 ms | The lane naps 0.8 ms after a read | Attempts gather for 2 ms, not 4 |
|---|---|---|---|---|---|
| Packets to processes | 10,029 | 7,724 | 6,493 | 9,940 | 10,035 |
| The lane's wake-ups | 2,742 | 2,764 | 2,780 | 1,354 | 2,847 |
| The lane's cores | 0.394 | 0.376 | 0.359 | 0.363 | 0.405 |
| The machine's, with its tunnel | 1.25 | 1.22 | 1.18 | 1.17 | 1.25 |
| An attempt's time in the gateway, mean ms | 11.4 | 12.3 | 13.1 | 12.7 | 11.5 |
| Ordinary calls, confirmed p50 | 15.8 | 17.0 | 16.1 | 17.7 | 15.4 |
| Their visible p99, in the best second | 47 | 53 | 59 | 50 | 46 |

**Our wrong guess, and the earlier page's, was that three fifths of a lane go by the frame.** A third fewer frames save a tenth, so a frame costs 10 µs beyond its bytes, and all of them a quarter of the lane. A wake-up costs about 22 µs, and all of them a sixth. The rest goes by the 41 MB that leave, the 3,300 attempts and the 460 steps of the feed.
The profile agrees that nothing stands out: about two fifths are the kernel's, a seventh is TLS, and no method of ours has a twentieth. So none of the four switches was adopted. Each buys a tenth at most, and pays in the number that matters.

What is left for a lane is about 0.2 cores even at its roofline. Six cores for all would take ten gateways, each of which saves its share of the feeds, wake-ups and heartbeats, or fewer bytes in an entry.

## What was changed

The local figures are from [`PortLoad`](what-a-lane-pays-for/PortLoad.java), which plays one gateway's 158 processes and keeps no copies. The machine had a load of 30 to 130, so trust the counts.

| Change | Gain by itself |
|---|---|
| **A pulse waits for the next frame,** and says for how long. Only routine probes of a session of version 11 whose frames are flowing wait | 630 of 9,650 packets a second, in the gateway and in the processes |
| **A session's next beat is counted from its last frame.** Before, a hurried frame stood in only for a beat within 5 ms | A process that is hurried every 15 ms gets no other frames. A crowd's beat grows evenly from 200 sessions to 400, where it doubled at 201 |
| **An attempt has fewer objects.** Attempts are linked into their own table, by their digest. A sole vote needs no tally, and the tick leaves young attempts alone. A tail has one index for two | 11% of the lane under `moves`, in one run with the old and the new lane on one core |
| Large parts of a frame go straight to the socket, a frame has fewer objects, and a gateway no longer sets `TCP_QUICKACK` after each read | Not timed. The last was 1.6% of the profile, and changed no count of packets |
| One or two large writers are kept for frames, and a usual tail doubles when it moves | Not timed. The two were 7% and 21% of the lane's garbage under `moves`. By reckoning the first goes, and the second falls by a third |

All but the last together, and with what else changed meanwhile, two such runs of `moves` gave 9.6 and 9.9 µs a commit before, and 9.0 and 9.5 after. A third failed to start. One pair under the port's load gave 77 MB of garbage a second before, and 48 after, but the second had lost 13 of its sessions while they started.

## What was not

| Option | Why not |
|---|---|
| A second path on which plain attempts pass as bytes | Its bound is a third of the lane under `moves`, and a twentieth under `peak`. The other path would run only in a failover, and be cold then. A bundle already carries the bytes as they came, and a backlog is sent again in bundles. That was under 1.5% of the lanes in the 6 s after a leader froze |
| Several lanes for one process | Its frames must come from one, and attempts are only 45% of the lane under `moves`. A gateway with 8 cores already has its hub on another thread |
| Only tails, for shares that nobody downloads | It saves 0.2 cores on each of the two gateways with a reader of all shares. But to get a base back, the hub now drops the tail, which stops every view that has the share. Filters need bases too |
| Making all frames of a slot, then encrypting all, then sending all | No gain showed through the noise |
| [A reader of all shares never moves](what-a-lane-pays-for/readers-stay.patch) | Each of the two starts anywhere, and is soon referred to a gateway whose range has no processes. That copies 700 MB, and three or four gateways hold everything for a minute. But if it stays, it displaces its neighbours for good: in `AffinityTest` the median gateway held 70 shares, where the limit is 60. After [a long stall](../../bugs/a-reader-of-all-shares-stands-still.md) we accepted that cost for processes with over 256 MB, which that model does not know |

## Do gateways cause the stalls?

About 1% of the calls stall for 0.3 to 1.5 s in some seconds. In that run, **no gateway had a gap in its feed of over 70 ms, a late tick of over 65, or a commit that waited for over 198.**
Only downloads took that long, in 17 of 1,100 periods, and up to 1.7 s, where 10 ms are usual. The longest were at two gateways, in the seconds in which one driver lost a third to half of its time to its host, and then compiled and collected. So we take them for a sign of a stalled driver, and not for the cause.
A download does hold its process's view, which is 0.02% of a console's time in the calm.
