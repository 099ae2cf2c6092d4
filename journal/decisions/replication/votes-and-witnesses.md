# Votes and witnesses

**Status: current.**

## The problem

Three open bugs lost confirmed commits after volumes were rolled back. Their pages argued that no cure was possible. That held for one case, and hid three that have one:

1. An empty disk counted in a unanimous election. So one snapshot, one empty folder and one absentee lost commits.
2. All servers were rolled back under a client that had seen five commits. That client was closed, `status` named no problem, and a new client read 0 and committed on it.
3. Witnesses got one second.

## An incomplete replica has no vote

| Option | Result |
|---|---|
| Count incomplete voters, and elect nobody at half (before) | Loses the commit in case 1 |
| Elect nobody at one, in `Ballots` | Right, but the candidate must hear of it from each voter |
| **The replica itself neither votes nor stands** | The same rule in one condition. The count, and a flag in every message between replicas, are gone |

The price is that a cold start with one lost disk needs `hawser recover`, even with five replicas. So does a second restart while an empty replica is catching up. `status` says "stays stopped" once no majority can have run on.
A newcomer is no voter until it has caught up, and a founder is empty by right, so founding, growing and moving need no operator.

Spin finds a loss with one noticed and one unnoticed loss among three if the incomplete replica votes (666,578 states). It finds none in 2,662,208 states if it does not.

**The fault tests** could have kept restarts away from lost disks. That would have dropped the very overlaps that test rejoining. They keep their faults instead, and give the lost disk back once `status` says that it is needed.
Our first version kept only the first disk that a server had lost. It then lacked groups that had been added since, and 2 of 800 seeds stalled. Trying all its lost disks in turn left 1 in 700. The seeds now also try the present disk without its notes of a loss, which is the old rule's vote.

## A client's bookmark stops the group

**No answer.** The leader could stop and also tell the client, which would then close. But the power can fail before the stop is durable, and the only proof would be gone. So the client is told nothing, and its gateway keeps asking.
That made `LOST_HISTORY` needless in both clients, and the hub's restart too. It costs one thing: if a share has moved after an unnoticed rollback, a returning client is sent it afresh from its new group, where it used to be closed. `status` names the stopped group.

**What is signed.** The cluster's id, the group, the era and the index, with 64 bits of HMAC-SHA-256. A guess costs a session. The same key gives the owners' numbers, which clients see, so the text begins with a byte that no UTF-8 has.

| Option | MACs |
|---|---|
| Sign the era alone | None, but a client could raise the index |
| Sign for each session | One for each frame of each client |
| Check each bookmark on arrival | One for each attempt of a client with a shortcut |
| **Sign once for each gateway, and check only before a leader is asked** | At most one for each piece of a feed |

We first meant to skip the check if the hub's bookmark covers the client's. But an index from before its era began is covered too, and the leader lacks it.

A signature takes 0.44 to 1.4 µs on a busy machine. In two simulated seconds of 1,000 commits a second, the gateways sent 1,846 bookmarks with one watcher and 16,728 with 150. Those had 1,746 and 1,749 distinct signatures, so the cost follows the feed and not the clients. Each bookmark is 8 bytes longer.

A bookmark from an era that the group has forgotten used to close its client. It is now taken on trust, as a server's was, since it proves no loss.

## What a witness must know

To notice every rollback from half of the other stores alone, a majority of all stores would have to sync something before each commit is confirmed. That is a larger group under another name: one more round trip and fsync, and one group would need the rounds that it is meant to do without.
So nothing waits for a witness. The gateway and the client that have seen a commit have a bookmark for it already, at no cost, and that closes the 100 ms which the stores may lack.

A cold start waits for half of the other *active* stores. One that has been drained may be off for good. With as many stores as replicas the election needs all of them anyway, so nothing gets slower.
The other servers keep their second. It does not make the start safe, but a gateway that objects in time saves the group from serving at all.

Milliseconds until three stores are ready again. Both builds differ in more than this change, and the simulated gain is probably from the ordering without clocks.

| | One restarts | Rolling | All |
|---|---|---|---|
| 0.3.0, simulated, mean of 8 | 1,112 | 2,988 | 1,475 |
| Now | 275 | 913 | 400 |
| 0.3.0, real, alternately | 3,168; 1,640; 4,103 | 12,274; 8,224; 10,924 | 7,216; 3,924; 5,950 |
| Now | 2,973; 3,057; 3,795 | 10,576; 10,795; 14,132 | 5,492; 5,908; 7,769 |

The real runs shared their cores with other work, and mostly show how long a JVM then takes to start.

## Folders without times of birth

| Option | Why not |
|---|---|
| Refuse such file systems | NFS, some containers' volumes and early releases of JDK 17 would not start at all |
| The inode's number | It is used again at once on ext4, and is unstable on other file systems |
| The time of the last change of status | `chown` changes it, which Kubernetes does at each mount |

A false alarm at a cold start now takes a recovery, so a guess costs more than it did. Nothing has changed, then: on such a file system a copied folder is a rolled-back volume, which witnesses notice, up to [the edge](../../../docs/promises.md#the-edge-of-the-fault-model).

## Checks

1,500 new seeds, 400 harsh ones, 400 rollbacks and 1,500 seeds of each storm passed. An earlier sweep found [an old stall of a move](../../bugs/a-pause-stalls-a-move.md).
On real servers, a client stopped a cluster whose three folders were all rolled back, and it stayed stopped through a restart. One empty folder stopped a cold start. A sole voter waited a minute for its witnesses, and then served.
