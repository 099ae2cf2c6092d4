# Recovery at full size

**Status: current.**

## The problem

In 0.2.0, all stores lost power for 3 s under full `peak`. Commits resumed after 9 s, but normal service took 39 s in one run and never returned in another. There are two targets now.

1. After `restart-all`, service is normal within 5 s of the last group's having a leader, with no view left behind. Normal means that no new call fails, and that the p99 is within twice the calm one.
2. With `lose-group`, calls that use only healthy shares meet their usual p99 after the first 3 s.

The simulation met both (`BackToNormalTest`, `LostGroupTest`), but there work costs no time. So we ran them on 6 stores, 20 gateways and 20 drivers' machines, with 3,150 processes, 60,000 calls a second and TLS.
**Neither target was met in full.** No run that ended found a violation.

The hosts were shared. The tables give the idle floor (four hops, mean and p99 in ms) and the most cores that the host took from a store, a gateway and a driver's machine.
In the lettered runs the header, which is the hottest key, was behind before any fault. So the *ordinary* calls, which do not use the hot share, are judged apart.

## All stores restart

The stores are killed, and started 3 s later. *Leaders* is when `status` first showed one in every group, and *views* is when the last was current. Both count from the stores' start. *Normal* counts from the leaders.

| Run | Idle floor | Stolen | Leaders | Views | Ordinary calls normal | All calls normal |
|---|---|---|---|---|---|---|
| 0.2.0, at a quarter of the size | 4.3, 77 | | not noted | 15.0 s | not noted | 26 s after the start |
| 1. `7c5747ea` | 4.0, 19 | 0.6, 0.7, 1.4 | 11.3 s | 56 s | never | never |
| 2. `53fb8679` | 6.3, 54 | 0.9, 0.7, 1.5 | 10.3 s | 13.8 s | about 3 s | 23.7 s |
| A. `708355e9`, on slow hosts | 5.1, 34 | 0.5, 0.3, 1.3 | 15.3 s | 25.1 s | 11.7 s | 25.7 s |
| B. `1e5bce31`: sessions are kept | 5.3, 30 | 0.3, 1.3, 0.9 | 11.8 s | 16.6 s | 5.2 s | 19.2 s |
| C. `97b65371`: tails do not age, 12 groups | 3.9, 26 | not noted, 0.2, 0.9 | 11.6 s | 15.0 s | 4.4 s | 19.4 s |

In run 1, a million calls were refused for a stale view. From run 2 on, a process returns to the gateway that has its shares ([gateway-affinity](../gateway/gateway-affinity.md)). Run 2 has no separate timeline for ordinary calls,
so its 3 s is read from the failures and the median. It was quicker than B although it had the faults below, so the hosts and the other changes of those hours weigh as much as our fixes.
A run between A and B was stopped before it had a result.

The logs show the last election earlier than `status` shows the leader: after 10.3 s in A, and 8.0 s in B. A new leader first replays its log, and serves nobody meanwhile. Counted from the election, B's ordinary calls took 9.0 s.

### Where the time goes

In B we sampled every server's threads each second.

| Seconds from the start | What the stores do |
|---|---|
| 0 to 3.5 | The launcher runs, and the JVM touches its heap of 10 GB |
| 3.5 to 5 | They read the write-ahead log, and begin to listen |
| 5 to 8 | One thread loads three checkpoints. Each store accepts 400 to 500 connections, which takes a core, and the compilers take nearly two |
| 8 to 12 | The groups elect, and replay the log since their checkpoints. That takes 1 to 4 s, with the group's thread fully busy |
| 12 to 17 | They serve, but many processes do not have their shares back yet |

The first four rows are what a cold JVM with this much data costs, and we left them. Replaying before the election would gain little, as a replica must load its checkpoint first in any case. A smaller `memory` would shorten the first row.

### Every process went round the addresses

A gateway that reached no group sent its processes away, in case it was the one that was cut off. So for the whole outage 3,150 processes dialled one server after another, the starting stores among them.
We did not count the handshakes in A. We inferred them from the code, and from a gateway that took up to 4 s longer than another to reach the stores again.

| Option | Why not |
|---|---|
| Longer pauses between dials | To matter, they would have to be seconds long, and each would be added to the recovery |
| Keep the sessions if most servers can be heard | The smaller side of a split may have the groups' majorities, and its gateways would serve |
| **Keep a session if all the gateways that its process was given can be heard** | Built |

Servers go round a broken path, so a gateway that can be heard reaches no leader that this one cannot. If any of the process's gateways is silent, it is sent away as before, and nothing is refused first.
In B all 3,216 sessions stayed. `GatewaysInAnOutageTest` has both cases. Its first run also showed that a gateway ignored a given address for good if it had not yet heard of that server. Both clients now name their addresses again when the list of gateways changes.

This has two limits. A process that was given the stores' addresses, or that of a dead gateway, still goes round. And if all of a process's gateways are cut from the stores but the process is not, it finds a store only by its ever rarer questions, which can take minutes.

### Tails aged while nothing happened

Two seconds after the gateways of B could reach every group, 6,000 calls a second were still refused, and some views were 4 s behind. The gateways had made 10,000 net changes, against 13 before the fault. The three gateways that made none had no view behind at that point.

A tail was folded into its base after 10 s, even if its group had been down for all that time. Each view had stopped a few milliseconds short of the tail's end, so it now lay below the base, and a net change looks at every object of the share.
A tail now ages only while its group's closed time moves (`FallingBehindTest`). **`restart-all` has not been run at full size with this fix.** In run D below, a group came back after 20 s, and no net change was made.

### A cold store was taken for a slow one

A store that had just restarted could be kept from leading for ten minutes ([slow-leaders](slow-leaders.md)). That happened 6 s after a `restart-all` on small machines, and in D while the data was being loaded.
The rest is now twice the server's uptime, if that is less (`SlowLeaderTest`). A server that really is slow is therefore tried again a few times in its first minutes.

## A group is lost

Two stores are frozen for 20 s. The figures are for the class `status`, on healthy shares, from the third second on.

| Run | Idle floor | Stolen | p50 | p99 | Attempts a commit | Failed | Ordinary calls normal after the return |
|---|---|---|---|---|---|---|---|
| 0.2.0, at a quarter of the size | 3.9, 26 | | 8,847 ms | over 1% failed | 3.55 | 50,220 | not noted |
| C. `708355e9`, 6 groups | 6.3, 60 | 0.2, 0.3, 1.9 | 122 ms | 2,998 ms | 1.02 | 1,360 | 7.9 s |
| D. `7a68b499`, 12 groups, balancing on | 4.0, 20 | 0.6, 1.0, 2.4 | 32 ms | 1,188 ms | 1.02 | 0 | 3.0 s |

A run between the two was spoilt by the benchmark itself. All machines asked for the status at once, one was refused, and its script stopped a store. They now ask again.

In C, each process asked a neighbouring gateway whether it could reach the group, and named all its shares in doing so. The median gateway went from 47 shares to 61, and one from 35 to all 401. A process now names only those that are out of reach, and a gateway that reaches none of them
declines (`GatewayAffinityTest`). It asks on a fresh pulse and not on its timer, or a few would ask just after the group had come back. In D the gateways held about 1,520 copies in all throughout.

For D we gave the healthy ordinary calls a timeline of their own, by the second in which they started. Their calm p99 was 80 to 120 ms.

| Seconds after the strike | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 to 19 | 20 (the return) | 21 | 22 | 23 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| p99 in ms | 3,178 | 2,392 | 1,434 | 416 | 1,556 | 852 | 168 | 68 to 129 | 590 | 700 | 270 | 76 |

So the usual p99 held from the seventh second, and not the third. Views stand still for the first 2 s, and most of that backlog was gone in the next two, during which the drivers' machines were up to 94% busy.
We do not know the cause of the second stall. It came with several hundred TCP retransmissions on two of the stores. The processes' questions to other gateways fall in the same seconds, but the gateways were no busier for them.
The same fault in the simulation, with 20 processes and 1,000 calls a second, had neither that stall nor the one at the return. The hot share's entries took 13 s to work off their backlog.

## Every console reconnects

This was run only on one shared machine, at `--scale 0.05`. An early run was normal only after 21 s. We have no timeline of it, and did not see it again. Two later runs, at half and at the full rate,
had every view current in under 0.4 s and no failed call, and were normal after 1.0 s. In the second, the header alone took 5.0 s to have three calm seconds in a row, though its p99 never passed 100 ms.

The healed partition, the empty server and the lead that is handed back are shown only by `BackToNormalTest`, in the simulation.
