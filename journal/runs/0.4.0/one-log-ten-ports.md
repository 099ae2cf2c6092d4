# What grows with the cluster, up to ten ports

## The problem

An idle cluster of 104 servers once used 2.3 cores of each store, and four ports have never given a result. [`Census`](one-log-ten-ports/Census.java) counts the parcels between simulated servers.
A port there is 6 stores, 20 gateways of one lane, and 60,000 commits a second on a ring of 400 shares. Ten ports have 30 stores, since a cluster has at most 256 servers.
It has no hot share and no processor time, and under 0.2% of its commits cross groups. So it counts time rounds and feeds fairly, and says little of ballots. Each figure is one run of 0.2 to 3 simulated seconds.

## Under load

| Ports, groups | Parcels a commit | Of those, time rounds | A store's control loop takes in, a second | A leader, from lanes and hubs | Busiest link |
|---|---|---|---|---|---|
| 1, 1 | 1.6 | 0 | 370 | 54,900 | 2,900 |
| 1, 2, before | 5.0 | 3.9 | 19,900 | 9,800 | 2,500 |
| 4, 4, before | 16.9 | 15.7 | **79,300** | 19,400 | 2,500 |
| 1, 2 | 3.9 | 3.0 | 15,300 | 7,600 | 2,300 |
| 4, 4 | 3.9 | 3.1 | 16,600 | 4,500 | 1,200 |
| 10, 10 | 2.5 | 1.5 | 17,700 | 2,700 | 1,000 |

No call failed. The sole group is not paced here, as its writers are few and frequent.

Each busy lane asked every store a thousand times a second. A store that gets over 15,000 questions now asks for a gap between rounds. That also gathers the attempts and their votes.
**The price is latency,** which we worked out and did not measure. The gap is the busy lanes over 15,000: 1.3 ms at one port, 5.3 at four and 13 at ten. A commit waits for two rounds, so about one gap in the mean and two at worst. A turn's round does not wait.

| Not built | Why |
|---|---|
| Ask only a majority | It halves the questions, which still grow, and one slow store then delays all |
| Let five stores keep the time | A lane's load stops growing, but not a store's |
| Leaders make one round for each batch, and lanes none | This is the right end. At 500 batches a second, ten groups would ask a store 5,000 times, with no gap, and the telling could overlap replication. But it needs new proofs for resolves, read-only commits and commits across groups |

## Ten ports on paper

With N servers, S stores, G groups and L busy lanes, in parcels a second. The last column has 230, 30, 10 and 200.

| Term | Falls on | Load | Ten ports | Grows? |
|---|---|---|---|---|
| Time rounds | A store | 15,000 each way | 15,000 | No, up to 300 lanes, but their gap does |
| | A lane | 15,000 S / L | 2,250 | No |
| Feeds, with pledges | A leader | Its batches times its hubs | 16,000 | Only for a share that all gateways hold. The hot berth's leader would send **160,000**, as only a sole group has its followers feed |
| Ballots and votes | A leader | At most one for each batch and partner | | No. But each crossing commit is still prepared and decided alone |
| Heartbeats | Every server | 5 N each way | 1,150 | Yes |
| Witnesses and pings | A store | 10 N out | 2,300 | Yes |
| Announcements | Every server | 10 G in | 100 | Yes |

So the hot group's feed is the next limit, and probably is one at four ports already.

## Idle

| 26 servers | No clients | Idle clients | With hubs in step: no clients | Idle clients |
|---|---|---|---|---|
| One group | 6,400 | 9,400, and 130 batches | 6,000 | 6,300, and 11 batches |
| Four groups | 8,700 | 10,700 | 7,700 | 8,000 |

Of each figure, 5,500 are heartbeats, witnesses and pings. On real machines a spare store, which has only those, took 0.1 cores. We left them: each witness may be the only one to know of a rolled-back disk.

The rest is that each hub's question in each tick costs a batch, which is then fed to every hub. [hubs-in-step.patch](../../decisions/store/one-log/hubs-in-step.patch) has all hubs tick at the same cluster times, so that one batch answers all.
It passed 300 seeds and all stories but `HotKeyBacklogTest.norAreCallersThatTryAgainALittleLater`, and **so it is not applied.** That story has one gateway, and without the patch it fails with two of eight other seeds of the cluster. Mend those refusals first.
