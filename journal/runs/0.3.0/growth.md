# What grows with the whole cluster

## The problem

At four times the port, a commit should cost about what it does at one, and no thread's or link's load should grow with the whole cluster's traffic. Before paying for 184 machines, we read the code for work that does.
[Growth](growth/figures.md) has the figures. This entry says what we changed, and what became of each run.

## What we changed

**A step of the feed is parsed once.** A leader used to parse all its entries again for each hub. In a plain loop, with 150 entries of 200 bytes in 66 shares, and hubs that each want six of them, a step took:

| Hubs | Before | After |
|---|---|---|
| 5 | 39 µs | 16 µs |
| 20 | 156 µs | 48 µs |
| 80 | 641 µs | 200 µs |

Each hub's filter is still asked about each run of entries. An index by share would avoid that, but the packet to each hub costs far more than what is left.

**Unused groups are asked in turn.** Every hub asked every group for its latest time, and each question can cost the group a batch. A hub cannot simply stop asking the groups that it does not use, because their answers are how it tells a lost group from being cut off itself.
So it now asks one of them in each tick. The others count as within reach while their leaders announce themselves and some group answers. After a tick without any answer it asks them all, as before.
With 40 groups, that is under 10 questions a second in place of 130 (`UnusedGroupsTest`). The price is that an unused group is given up 0.4 s later, or after its turn if its leader still announces itself.

**Only the first 32 shares are dealt out in turn.** It was four for each group, if that was more. A gateway that holds those shares follows a group for each, so both their number and their cost grew with the cluster. We did not measure this one.

**A slow leader is found by counting,** where every server sorted all groups for each announcement.

**A gateway that is short of memory drops the copies that nobody uses.** The first run below showed the need.

We left the feed of the hot share alone. Its writers are spread over all gateways, so its leader sends each of them a packet for each ordinary batch. That is bounded by the share's subscribers, and the only cures are to gather them on fewer gateways or to feed them later.

## Scale 4 gave no result

We started it three times on 24 stores, 80 gateways and 80 drivers, with 48 groups. An earlier try was ended before it had measured anything.

1. **Loading stalled.** The part that creates the shares also opens them, and the other parts began to fill them as soon as they were listed. Two gateways passed half their heaps, at which the whole cluster refuses to grow, and the call had not returned after two minutes.
   The other parts now wait until the shares are closed. That alone would not do, since a gateway follows a closed share for another minute. In the third start, where the creating client left at once, one gateway still reached 40%.
2. **Three machines were lost** as the run began, for reasons outside Hawser.
3. **Our time ran out.** Eight million containers loaded in under a minute. A minute and a half later 12,798 sessions were up, and 76 of the 80 drivers were ready. We first took the other four for hung.
   But they had nearly as many connections as those that were ready, so we think that they were only slow. A driver opens its processes one after another, and eight of them begin with a service that opens 400 shares. The load never began.

The third start did show two things.

- **An idle cluster of that size is busy.** With no commits, the median store's machine used 2.3 cores and the median gateway's 1.35, over a few seconds that include our own probing. Since their start, stores had sent about 8,800 parcels a second.
  Heartbeats and announcements account for 3,100 of those. A store also made about 170 rounds of replication a second, with hardly any commits. So we think that most of the rest comes from the hubs' questions to the groups that they do use: each may bring a batch, and each batch a feed to every hub.
  Under load the questions ride in batches that go anyway, but a group of berths has many hubs and little load. Our reading had put this part down as harmless at 104 servers, and that was wrong for these machines.
- **Seven of the 80 gateways were nearly empty of processes.** No process has its median share among the berths, which are a tenth of the ring. Six of those gateways held 400 or 800 shares instead, as the large services moved about.

## Growing under load

Both runs began on three stores with six groups, at half of `peak`'s rates.

**The first** ended 44% uneven. The new stores had their replicas and leads about 55 s after they were started. Then one store's JVM crashed in its collector, which left six groups to five stores, so one of them led two. We found no fault of the planner in it.

**The second** ended 45% uneven, for another reason. Just before the new stores joined, the planner moved 28 berths out of the hot group, and the store that then took its lead used half as much processor time as the others. That is what giving a hot share room means, and it contradicts an even load.
We kept the room. One store had also been judged slow during the loading, and led nothing for the whole run. A server that has just started now rests for a shorter time.

The second run's times until a commit was visible are void. A run before it had been killed, and left the file in which watchers post their views, with processes in it that now ran elsewhere.
Three more starts measured nothing: one had a certificate that lacked the machines' names, and two lost machines before the load began.
