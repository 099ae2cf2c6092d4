# Top, quotas and archives

A client that might write only `scratch/*` filled the heaps in 11 s, and nothing named it. A finished share could leave the cluster only by `export` and `delete`, which lost a commit that fell between them. The leader's thread is the product's limit, so none of the remedies may add work for each commit there.

All times below are from two cores of a machine with a load of 60 to 95, and one server. They compare with each other, and with nothing else.

## Where `top` counts

| Option | Verdict |
|---|---|
| On the leader, which alone knows who beat whom | It costs the one thread that has no slack |
| The command reads the history | Exact, but the stores would unpack 22 MB a second at peak |
| **In each lane** | Chosen. A commit costs one look-up. Keys come from a sample, and a winner at another gateway is matched with the loser when the reports are added up |

A table that is full keeps the leaders of each column, and adds up the rest by identity. Keeping the first comers would let a client with countless labels hide all others.

The first version sampled about 200 writers a second, and counted every loser. In a starved run of `peak` it took 37 of the lane's 836 samples, which was 0.2% of a core. Nearly all of that was the keys, and a full table of them was sorted on the lane that hands hot keys over. So the sample is now a sixth as large, and the losers are sampled too. With `top` refreshing and quotas on every share and subject, the two then took 56 of a server's 3,318 samples, or 1.7%, at 1,669 commits a second. Five were on the leader's thread, which had 773. That is one run, and none was made at full size.

The meters have the largest figures but no names, as anybody may read them.

## Quotas

A size is checked by the rehearsal that a full cluster already uses, and only for a commit whose upper bound does not fit. Without any size quota, the leader tests one boolean.

| Option | Verdict |
|---|---|
| Mark the full shares at each tick | One large commit, or 10 MB of a flood, would pass the limit |
| Charge each commit until the next tick | Overwrites would be charged as growth, and a commit that fits would be refused |
| **Compare with the applied size** | Chosen. It has no state, and is passed only by commits that are under way together. A flood with 200 in flight stopped at 50.1 MB of 50 |

A rate uses the gateway's existing way of asking a process to hold back, so a patient call waits and does not fail.

The reserve for leases is counted from the moment at which the cluster became full. A fixed percentage would not do, as a flood can pass it within one heartbeat.

With no quota, a flood of 8,000 to 9,000 small commits a second raised another client's p99 from 19.6 to 28.8 ms, and from 18.7 to 31.4 ms. Nothing was built for that, and a flood that saturates the leader was not tried.

## Sealing

| Option | Verdict |
|---|---|
| A flag in the directory | A new leader with an old copy would take writes |
| A command in the group's log | Checkpoints, moves, merges and recoveries would each have to carry it |
| Delete, and then read the missed commits from the history | A crash in between leaves them only in a history that expires |
| **An object among the notes of leases** | Chosen. It goes wherever the data goes, and leaders already know which shares have such notes |

A seal cannot be lifted, since that could race with the deletion. So the command exports once before it seals, to see that it can. Restores leave the seal out, because the last moment of an archived share always has it.

| Objects | `export` | `archive` |
|---|---|---|
| 1,000 | 3.9 s | 4.2 s |
| 500,000 | 14.8 s | 41.3 s |

## Reading a backup

`changes --from` printed one commit in 1.7 s, and 318,000 in 10.4 s. `history --from` searched those for one key in 6.5 s. A position names the last commit before it, so the command can tell a consumer that it is ahead of the backup.

Feeds still show the order of a list. It is the application's data, and without it a mirror would miss every move in silence.

## The work queue

Takers of a queue all want its head, so 64 were slower than one. The recipe claims a random one of the oldest 256 jobs. In three alternating runs, one worker did 37, 61 and 66 jobs a second, and 64 did 367, 442 and 520.
