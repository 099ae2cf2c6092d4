# Giving the work back to the Raft library

**Status: current.**

## The problem

Hawser was meant to run on an existing consensus engine, and [the first engine](raft-library.md) had become a Raft of our own in all but name. Under coverage, no line ran in MicroRaft's
handlers for the answers to appends and polls, for snapshots or for handovers, nor in its task for members. We counted the majority and wrote it into the library's state, made up its votes,
sized its log by an integer overflow, and imported seven internal classes. Nobody else had tested that consensus, and the library could not be upgraded.

The rule was fixed beforehand: take the better of two candidates, but keep the first engine if each breaks a promise or adds more than 0.5 ms to a round across machines.

| Engine | Code |
|---|---|
| The first | `server/replication` at commit `1f2e697a` |
| **MicroRaft 0.9 through its public interfaces** (chosen) | The product. [replication.md](../../../docs/replication.md#what-is-the-librarys-and-what-is-ours) says what is whose, and lists the library's bugs. |
| SOFAJRaft 1.4.1 over our log and mesh | [raft-library/sofajraft](raft-library/sofajraft). Its `build.sh` turns a copy of the tools' archive into a server that runs on it. |

## Measured

The machines were virtual, with 6 cores each, and their speed drifts. Run one after another, the first engine's round took 1.9 to 2.6 ms and told us nothing. So for the rounds all three engines ran
**at the same time on the same three machines**, with [Rounds.java](raft-library/Rounds.java): one group, the real mesh and log, no TLS, and commands of 1.2 KB at random moments.

| | First engine | MicroRaft | SOFAJRaft |
|---|---|---|---|
| Mean round alone, median of six trios of machines | 1.74 ms | 1.74 ms | 2.12 ms |
| What that adds, in each trio | | −0.02 to +0.04 | +0.12 to +1.19, median 0.38 |
| Mean round while another batch is in flight, three trios | 1.36, 1.59, 3.47 ms | 1.38, 1.62, 3.58 ms | 1.61, 1.66, 4.94 ms |
| Hot handoff (`storm`, ten machines, TLS, one run each) | 4.56 ms | 5.20 ms | 5.73 ms |
| Four bare hops and an fsync during that run | 3.91 ms | 4.78 ms | 4.32 ms |
| The log's part of that handoff | 2.06 ms | 2.48 ms | 3.03 ms |
| Servers' cores at `peak --scale 0.03` (one busy machine, one run each) | 2.7 | 2.1 | 3.5 |
| Failover, three runs | 457 to 473 ms | 460 to 518 ms | 494 to 703 ms |
| Rebuilding 128 MB, three runs | 4.5 to 4.8 s, paced | 5.3 s, paced | 6.8 and 12.5 s; one did not end in time |
| Our lines in `raft`, `replica` and `message` | 3,349 | 3,808 | 1,024, unfinished |
| Real consensus in the simulation | yes | yes | no |

The handoffs ran on hosts of different speed, as their floors show, so they cannot rank the first two. Two more pairs of runs, side by side on one busy machine with a round trip of 1.5 ms, gave 5.10 and 5.36 ms for the first engine and 5.36 and 4.49 for MicroRaft.
The figures for cores are too noisy to show more than that MicroRaft costs no more. We did not get to measure them across machines.

| Faults | MicroRaft | SOFAJRaft |
|---|---|---|
| The replication tests, and 32,000 storms | pass, with no story changed | cannot run |
| The simulation, three times 3,000 seeds | four failed: one by a fault of this engine (below), one by a client's tuning, and two in which no server had a fault and a throttled upload outlasted the healing | cannot run |
| Torture with 3 and with 5 replicas, old and empty disks | no violation, twice each | no violation with 3. With 5, a replica did not catch up in 60 s; after a fix of our transport, no violation |
| Torture with zones and changes of members | no violation | not reached |
| Audit with 3 and with 5 replicas | all kept, twice each | kept with 3. With 5, the replacement of a server stuck, and we stopped the run without finding the cause |
| Real losses of power under load: all servers twice, one server once | no anomaly, with 3 and with 5 replicas | no anomaly with 3; 5 not tried |

## The choice

MicroRaft adds nothing that we can measure to a round, passes every fault test, and keeps the shipped consensus inside the simulation.

SOFAJRaft adds about 0.4 ms, as an entry passes through several of its threads. That is near the limit and not clearly over it. Neither of its failures shows a fault of the
library: the first was our transport's, and the second may well be. Our candidate also lacks the floor, the stop for damaged replicas, the cutting of large commands, and checksums and a pace for checkpoints, so its lines are not comparable.
It would still have been much the shorter, and it is the only one of the two that is widely used. It lost on the simulation and on the round.

**We did not save lines.** The code grew by 459, because standing between the library and its network takes more than reaching into it. What we gained is that the library decides, and can be upgraded. Over 100 seeds, every one
of its handlers for appends, polls, votes and handovers now runs, 67 to 97% of the lines of each, and so do its tasks for members and for handing over. Its two handlers for snapshots still never run, as checkpoints are ours.

## How the holes were closed from outside

- **No pipelining.** The library has one request in flight, so a second batch would wait for half a round on average. But it repeats a request on a timer, with whatever is new, and timers are the caller's. We run that one early and send only the new slice.
- **A store that must block.** Holding back messages is not enough, as the leader counts itself in a task. That task now runs only when the leader's whole log is durable.
- **Four voters.** Replacing a voter by way of two would not help five replicas, so acknowledgements are held back until a true majority has the entry.
- **A follower whose log went backwards.** Taking it out and adding it again costs two changes of members, and a founder cannot be added again. It gets a checkpoint that reaches what the library believes it holds.
- **Snapshots.** We meant to have the library take its snapshot where we take a checkpoint. Two of those in quick succession corrupt its log, so we never ask for one. Its log holds only terms, and ours the commands.
- **A sole founder** elects itself inside `start()`. One that may have lost its log is still started with a placeholder for a member. We found no other way.

The price is that a replica which has lost entries, or missed over 1,000 before the present term, now needs a fresh checkpoint where the first engine could send it the log.

## What went wrong

- The library acknowledges everything that it has committed without comparing it with the leader's log. So a replica with commits that a forced group had lost no longer stopped, and a story caught it. Beats now name the first entry of the term.
- A leader puts off new checkpoints while a follower is fetching one. That was harmless while any checkpoint would do. Now a second follower may need a newer one, and seed 2164 left a group without a majority for 2.8 s. Such a checkpoint is now written at once.
- Our first transport for SOFAJRaft sent from several threads, and so reordered its pipeline. It also reported no broken connections, so a lost snapshot request cost the library's timeout of five minutes.

Each remedy in `RaftTest` was taken out again, and its story failed.
