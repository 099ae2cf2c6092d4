# Why a server's return cost more than its loss

**Status: current.** Only the relays that it mentions were deleted ([deleting-on-the-servers](../store/deleting-on-the-servers.md)).

## The problem

In full `peak` on separate machines, with TLS ([the plot](../../runs/0.2.0/performance-0.2.0/faults.svg)):

- Five seconds after a partition of one store and one gateway had healed, the whole cluster fell to a third of its rate, and stayed there for 30 s.
- Twice, handing the lead back to a restarted server stopped all commits for 1 to 2 s, and refusals went on for 8 s more.
- After a leader lost power the election took under a second, and the backlog 3 s.

The first clue was in the timeline: the collapse began not at the healing but 5 s later, which is when a server counts as steady and is handed its leads.

## Reproducing it

One machine, 16 cores: 3 stores and 3 gateways with TLS, `peak --scale 0.4` with only 120 consoles, and 3 groups, so that each group has about its full size.
All ran in one network namespace, each server on a loopback address of its own, with `tc` holding a store to 640 Mbit/s and `nft` making the cuts. Data was in memory, as the shared disk hid all else.
Temporary counters printed each second what every leader received, how many entries each replica had yet to apply, and how far each hub's closed time was behind.
One run: the hot group's leader loses power and starts again; another server freezes for a second; a store and a gateway are cut off for 14 s.

The machine was busy throughout, and unevenly, with 0 to 2 of those 16 cores idle. So the counters are better evidence than the times, and the causes below are those of this
smaller cluster: the large one had no counters.

## What we found

**1. The lead went to a replica that held the log but had not applied it.** A restarted replica acknowledges as fast as its disk writes, and applies at a few times the
rate of the load. It was handed the lead with 2,900 entries to apply, a new leader commits nothing before its term's first entry is applied, and views stood for 1.5 s.
(In a faster run, 500 entries and more, and 2.5 s.) The leader's own test allowed a successor 1,000 entries behind, and appended nothing while it waited for it.

Now a server says that it is fit to lead only while it has applied what was committed 0.3 s ago, the lead goes back only after 2 s of that, and a leader starts a handover
only if the successor holds what was committed 0.1 s ago.

**2. A slow leader got three times the messages, and so stayed slow.** A vote that was 15 ms late was taken for a [stalled link](../store/stalled-links.md): the part was relayed, and the
vote asked for directly and by a detour, and again every 100 ms. Once a round of replication takes over 15 ms, every vote is late.

| Messages a second at one leader | Attempts | Votes and questions | Detours | Relays | Batches a second |
|---|---|---|---|---|---|
| Calm | 9,700 | 3,100 | 32 | 2 | 301 |
| 10 s after a handover | 11,200 | 16,200 | 24,100 | 2,100 | 9 |

That state did not end in the minute that we watched it, and looked like the large run: a quarter of the load refused, seconds with almost nothing, and elections without a fault.
Now a vote is chased once it is later than twice its group's mean delay plus four deviations, between 15 and 250 ms. Votes that come by a detour are not counted, so a
stalled link does not teach patience. Three times the mean was our first rule, and it still chased a vote for every few commits in the test, as the delays are far from even.
We did not build a fixed budget of chases: one large enough for a stalled link between two leaders is as large as the storm.

**3. The returning gateway copied every share, for nobody, as fast as it could.** The 8 MB of feed that a replica kept were 5 s of it. Copying took 6 s, 50 MB/s of a leader's network and, with
the rest, took its rounds from 3 ms to 45, which set off the second cause. The gateway's sessions had all left.

Now a replica keeps a 128th of the heap (80 MB of 10 GB, about 45 s at full load), and the gateway resumed within a second. If it is further behind it drops the shares that no session holds.
At first nothing but newer steps pushed that tail out, so a group that fell quiet kept it for ever, and `EndlessDeletesTest` failed. Now all but 8 MB goes once it is older than the
retention of deletes. That is 60 s by default, which is more than a full tail covers at full load.
A busy group gives out copies at 32 MB/s in chunks of 128 KB, a hub that catches up has 1 MB on its way and not 8, and a checkpoint is fetched at 32 MB/s with 1 MB on its way and not 4 (none of these runs fetched one).
Serving copies from followers would spare the leader's thread, but not its machine's network, as every store leads something. It is not built.

**4. A new leader had no connections.** Those of a follower to gateways and other groups were never made, or had been closed as idle, or had died with the last process.
The new leader made 25 in its first two seconds, and was dialled as often; the large cluster needs three times as many, each with a TLS handshake on one of two threads. `SpareConnections` now keeps them open, at the price of one empty
message a second on each. We did not measure this change alone.

**5. Two kinds of lost vote.** A new leader asks for the votes of what it inherits, and the answers went to its predecessor, as the question overtook the news: 100 ms. And a no that is said
without being logged could not be asked for again, so a partner that missed it waited 600 ms for the attempt to be given up. We found that by reading, after an otherwise clean handover held views for 537 ms.

## Results

One run each, at 24,000 commits a second, over the 100 s with the faults. The last two differ by little but these changes. The first had a costlier client, other
placement, and servers with no higher priority than the load, so it had less to spare: only that one collapsed for good.

| | First | Without | With |
|---|---|---|---|
| Refused or unfinished | 445,000 | 17,700 | 4,800 |
| Views behind, at most: after the loss of power | 1.0 s | 0.6 s | 0.7 s |
| when the restarted server took the lead | 2.5 s, and never under 0.7 s until the next fault | 1.7 s, with an election | 0.26 s |
| after the freeze | 2.3 s | 0.8 s | 0.6 s |
| after the cut | 2.8 s | 0.5 s | 0.66 s, in three seconds running; we did not find why |
| after it healed | 2.6 s | 1.3 s | 0.13 s |

So a return costs a fraction of what it did, and a failover the same, which is mostly the election's timeout. Most of the last run's refusals came while the restarting server took the
load's cores, with views under 0.3 s behind.

## Wrong guesses

- **Cold code.** We expected to need a warm-up of the leader's paths. With the above, the first seconds of a restarted leader held views for 0.12 to 0.26 s.
- **Herds of consoles taking fresh copies.** A process that was cut off resumes from its view, and the collapse came without any of them being cut off.
- **One group at a time.** Nearly every view waits for every group, so handovers at once cost one stall, and in turn several.

## What is left

A hot object that is wanted nearly as fast as it changes hands drains its queue slowly after any stall ([hot-handoff](../store/hot-handoff.md)).

`RecoveryUnderLoadTest`, `ChangeOfLeaderTest`, `LatenessTest` and `LivenessTest` hold these, with one story each in `LeadingTest`, `CheckpointingTest`, `FramesTest` and `NettyMeshTest`.
