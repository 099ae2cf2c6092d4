# Does a gateway need whole copies, and where does its time go?

**Status: current.** It goes on from [one-log-thin-gateways](one-log-thin-gateways.md). [what-a-lane-pays-for](what-a-lane-pays-for.md) has since measured that a frame costs far less than is estimated here.

## The problem

At full `peak` on 46 machines, the 20 gateways took 11 to 13 cores, where the prototype's take 3.4 to 4. Each had three cores and one lane, which was about 50% busy. Where a process read all 400 shares it was up to 74% busy, and half of that was folding.
The aim was 35% for any thread, and 10 cores for all servers. **Both are missed,** and this page says why.

## The roofline

A usual gateway has 175 sessions and 48 shares. It takes in 1.9 MB of feed a second, and sends 8,500 frames of 4.3 KB, one to each session in each beat.

The profiles were of gateways that held all shares. So the first column is an estimate: it is one such gateway with 149 sessions, with its feed and folds scaled down to 48 shares. The total is measured.

| Cores | Hawser | Roofline | Why |
|---|---|---|---|
| The kernel's `send` | 0.14 | 0.13 | 15 µs for each frame in these virtual machines. The prototype pays the same |
| Encrypting | 0.08 | 0.025 | Only 30% of it is the cipher. The rest is the JDK's objects for each session, all cold after 20 ms |
| Making frames | 0.07 | 0.01 | One copy for each share is a ninth of it. No other method has a fifth |
| Attempts and votes | 0.06 | 0.005 | [one-log-lane](one-log-lane.md) |
| Reading sockets, waking and ticks | 0.05 | 0.02 | |
| Sorting the feed into shares | 0.03 | 0.002 | |
| Folding | 0.03 | 0.01 | |
| Downloads | 0.02 | 0.005 | 2.5 opens a second, of 1.7 MB |
| **The lane** | **0.48** | **0.21** | |

So 20 gateways cannot take under 4 cores, and are at 2.3 times their roofline. Three fifths of a lane are paid for each frame, whatever it holds.

## Only tails?

Each console opens one more share a minute. A gateway without bases would fetch each of those from a store.

| | With bases | Only tails, on paper |
|---|---|---|
| The stores send, in the calm | The feeds, 65 MB/s | 85 MB/s more, and cut them from their objects, on the threads that are the second busiest in the cluster |
| 3,150 processes start | Each gateway fetches 48 shares: 1.6 GB | 28 GB, or the gateways keep bases after all while the herd lasts |
| A process is over 10 s behind | The net change, from the gateway | A fresh copy from a store, or a net change that a store must work out for it |
| An open with a filter | The gateway has the objects to judge | A patch does not say whether its object passes, so the stores would filter for each session |
| The gateways save | | 0.03 cores each, and 0.4 where all shares are read: 1.4 in all |

Stores cannot be added as gateways can, so **the copies stay.** Dropping only the bases that nobody downloads would save most of that, on the two or three gateways with a reader of all shares. But that reader is the process that falls behind, 433 net changes in one run. It would then fetch 700 MB from a leader that is already the limit.

## What was changed

**Folds and loads have a thread of their own.** The hub hands it a run of entries or a chunk, and gets a base back. No commit, frame or turn crosses to it. If a tail outgrows its limit while its fold waits, the hub does that fold itself, which holds the feed back as before. Folds are no longer cut into slices.

**A fold goes ahead of the tail.** It takes all but the last three seconds, and so is needed once in seven. The entries stay in the tail for their ten seconds, so a slow process gets what it got before. No base passes the closed time of any group in use, or a group that lags by four seconds would stop the views that span it.
[`FoldCost.java`](copies/FoldCost.java) folds 200 yard shares, in four alternated rounds on a busy machine:

| Seconds in a batch | 1 | 2 | 5 | 10 | 30 |
|---|---|---|---|---|---|
| ns for a change | 1,100 to 1,200 | 980 to 1,110 | 870 to 990 | 730 to 780 | 740 to 880 |
| Bytes of garbage | 1,640 | 1,420 | 1,090 | 780 | 590 |

**Our wrong guess was that a fold mostly waits for memory,** so that a large batch would cost a fraction. Even with every page in the cache, a change takes 740 ns. The earlier [rarer folds](../store/one-log/rarer-folds.patch) got their batch from a longer tail, which made downloads dearer. These shorten what a download must fold in, from 10.5 s to 6.5 on average.

**The feed finds its shares in an `IntMap`.** [`LaneCost.java`](copies/LaneCost.java) sorts feeds into 400 shares with a cold cache. An entry took 557, 582 and 647 ns before, and 502, 566 and 520 after. [Loading all shares' tails ahead](copies/prefetch-for-the-feed.patch) gave 475, 617 and 639, and was dropped.

**The hub's tick visits each share twice,** where it took seven passes, and a new filter looks at no more than 1,025 shares. Neither was timed.

## On 46 machines

One run had both changes to folding, so it cannot tell them apart. Its hosts were noisier than before, and [a faulty rule](slow-gateways.md#what-went-wrong) had scattered the processes, so that a usual gateway held 110 shares.

| Cores | Before | After |
|---|---|---|
| A reader of all shares, nearly alone on its gateway: the lane | 0.5 to 0.6 | 0.25 |
| Folding 400 shares | 0.3, on that lane | 0.22 with the loads, on its own thread |
| The median gateway's lane | 0.48 | 0.41, and 0.07 for copies |
| All 20 gateways | 11 to 13 | 12.0 |

**So the lanes have more room, and no gain in the total has been shown.**

In another run, at 80% of the rate, five gateways had [two lanes](copies/two-lanes.patch), with the hub on the first. These are the four of them that had a usual load, beside the ten with one lane that had:

| | One lane | Two |
|---|---|---|
| The busiest lane, in cores | 0.30 to 0.51 | 0.22 to 0.29 |
| The lanes' µs for each frame | 34 to 67 | 41 to 52 |
| A hot attempt's wait for its votes, mean in ms | 70 to 86 | 75 to 85 |
| Messages to other servers, a second | 400 to 530 | 640 to 670 |

We had expected the hop from the hub to be dear, and it did not show. Two lanes meet the 35%. But each lane sends its own bundles, so the leader gets about 40% more, and its thread is what limits the cluster. So the default stays at one lane for three cores, and `threads.gateway` sets more.

## What was not built

| Option | Estimate | Why not |
|---|---|---|
| Downloads on the other thread | 5% of a lane | A step takes a millisecond, and a lane is in one for 3% of the time. A frame's filter and window would have to be shared between threads |
| A second way to write frames that have only entries | 4% of a lane | That is too little for two paths |
| Yielding within a slot of the beat, or a tick | 0.1 ms less for a hop | On a saturated lane the beat would get a quarter of a millisecond in each pass, and views would [fall behind](../../bugs/busy-gateways-leave-views-behind.md) again |
| A beat of 40 ms | A third of the gateways' cores | It adds up to 20 ms to the time until a watcher sees a commit, which is the number that matters |

Only the last would reach 10 cores for all servers. Otherwise it takes fewer and fuller gateways, or a record layer for TLS that keeps a session's keys in one place.

Three gateways held all shares, for two readers. One reader had been referred to an emptier gateway under load, which then copied 700 MB, while the former kept its copies for a minute.
