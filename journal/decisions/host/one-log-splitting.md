# A group that splits by itself

**Status: current.**

## The problem

One port takes 43% of a leader's thread on real machines, so four do not fit into one group. Groups could be added and shares moved, but only by an operator who knew which shares commit together.
A wrong split is dear: it brings time rounds, and ends pacing and the followers' feeds. In [the census](../../runs/0.4.0/one-log-ten-ports.md) the same port sends three times the parcels with two groups as with one.

## Options

Only the chosen ones were built, so the others have no numbers of their own.

| Question | Chosen | Rejected |
|---|---|---|
| When | The thread's processor time is over 90% for a minute, in which a calm second takes back three | A rate, which differs tenfold between machines and workloads. The loop's delay, which a stolen host raises as much as load does |
| A host that counts withheld time as used | No split at a rate that the same leader has carried with half its thread in the last ten minutes | Reading the steal time, which is what such a host does not give |
| The sample | A thousand attempts a second, and only while the group is strained. Otherwise a message costs one comparison | Sampling always, as [the old balancer](balancing.md) did, at 27 to 57 ns an attempt. The feed's tail, which was our first plan and is free, but lacks the shares that are only read |
| The boundary | Greedy graph growing from the most contended share, judged by the later half of the sample | Halving the names, which fails where neighbours are not named alike. Judging by the same sample: among 100,000 shares, 30,000 random pairs hardly touch each other |
| Who decides | The group's leader, with one order | The directory's leader, to which all samples would have to travel |
| Who finishes | The directory, which keeps the shares that have yet to move | The decider's memory. A crash would leave half a boundary, which more commits may cross than either whole |

The weights are rough. A turn counts as ten commits, from one profile in which the queues took two fifths of the thread for about a fifteenth of the commits. That a crossing commit costs four more on each side is an estimate.

## On real processes

Four shared cores cannot saturate a leader, so these single runs of `peak`, at 500 to 1,000 commits a second, used a build whose threshold was 4%. **No split of a saturated leader has been run.**

| Shares | Result |
|---|---|
| 13, and 28 | No boundary would relieve it. The services have 16 shares each |
| 64, with heaps of 1.4 GB | No room, as we had counted the whole half as new data on stores that held it already. Now only 16 shares count there. It had also found a boundary in the loading, at 12 commits a second, so a tiny sample can mislead |
| 64, with heaps of 2 GB | It split with 4.5% crossing, and began a second split 17 s later. No call failed, and the checker found nothing. The worst p99 was 1,028 ms, against 373 in the run before, and the longest stall 508 ms |

## What it costs, and what it leaves

- A split halves one group. Four ports need three splits, each after a minute of overload, so a cluster that expects them should be founded with its groups.
- The sample has attempts and turns, and no watchers or reads. A boundary can part shares that the same processes have open, and their gateways then follow both groups.
- All shares of all unique indexes stay together, though two indexes could be parted.
- Nothing merges when the load has gone.
- A restore does not split, and a heap that is full already stops all moves.
