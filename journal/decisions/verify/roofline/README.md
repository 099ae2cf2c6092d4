# Roofline

**Status: current.**

A yardstick for Hawser, whose [figures](../../store/one-log.md) led to the one log: the essential work of a commit and its fan-out, with separate processes, real sockets and real fsyncs, and nothing else.
It needs Linux, JDK 17 or newer, and a file system with direct I/O.

    ./run.sh workload=moves threads=4 gateways=2 inFlight=2048 depth=4          # The most that one log carries
    ./run.sh workload=moves size=0.1                                            # Like `hawser bench moves`
    ./run.sh workload=moves inFlight=1                                          # A lone commit
    ./run.sh workload=peak scale=0.25 lanes=2 threads=4 clientHeap=10g pace=2 gather=1
    ./run.sh workload=peak size=0.25 lanes=4 threads=6 clientHeap=10g pace=2 gather=1   # All of `peak`, with smaller shares

`JAVA_HOME` chooses the JDK, and `DATA` the folder for the logs. A run prints each process's CPU, packets and fsyncs, and exits with 1 if a check fails.

## The design

- **One log** on three replicas. The leader validates reads by version as they arrive, against a copy that is ahead of the log, while earlier batches
  are replicated and synced. Nobody hears of a commit until it is on two disks. Followers apply it without validating.
- **Entries stay encoded.** The writer's bytes go into the log, the feed and the frames. A share is a hash index and a slab. Servers allocate nothing for a commit.
- **Gateways** hold no copies. They keep each share's latest entries once, and a frame is one copy for each open share. Watchers get frames on a beat, and writers with their verdicts.
- **The hot header** has turns. Its writers are connected to the leader, whose grant carries all that the holder lacks, in all its shares (`Turns.java`).
- **Subscribers** each have a connection and their own copies, and apply every entry.

`Parts.java` has the formats, the share and the event loop, and `Servers.java` the replica, its disk and the gateway. `Clients.java` is the workload, and `Roofline.java` starts and judges a run.

**Left out:** elections and all other fault handling, checkpoints, the ledger of outcomes, ordered keys and ranges, snapshots that outlive a frame, object mapping, downloads (every process makes the same
initial data), slow subscribers, TLS, and contention control for all but the header. Other losers just run again, which is why `hotEntry` has a long tail.
So it is a floor, and no design to copy: its maps are unordered, and a leader that lost its place could not undo what it had applied.

**Checked:** every replica's tallies equal the sum that writers were confirmed; every container is in exactly one slot; all copies have the same hash; no view goes back; a view of all shares never
has half a move; and the log on disk replays to the same state, unless its ring has wrapped. `validate=0` plants a bug, which must fail the run.

## Settings

| Setting | Default | Meaning |
|---|---|---|
| `workload` | | `moves`: 2 million containers of 256 bytes in 400 shares, Zipf 0.9, 30% across shares. `peak`: Hawser's seven classes, without browsing or shifting windows |
| `scale`, `size` | 1, 1 | Multiply the shares, processes and ordinary rates; and the objects in a share (at most 1) |
| `rate` | | For `peak`, multiplies the ordinary rates. For `moves`, commits a second in an open loop |
| `inFlight` | 1024 | For `moves`, calls in flight in each client thread. The threads divide the shares among them |
| `consoles` | 3000 × `scale` | With 0, the services are alone |
| `beat`, `pace`, `gather` | 20, 0, 0 | Milliseconds between a watcher's frames, and at least between a leader's batches and a gateway's sends of attempts |
| `depth` | 2 | Batches in flight |
| `hops` | 4 | Of a handoff. With 3, replicas tell the next holder themselves. With 2 it sees a value that is not yet durable, which the promises forbid |
| `warmup`, `duration`, `logMb` | 8, 10, 256 | Seconds, seconds, and the size of the log's ring |
| `threads` | 1 | Of each client process |

`run.sh` also takes `gateways` and `clients` (processes), `lanes` (threads of a gateway process, each a gateway of its own), `clientHeap`, `port`, and `feed`: `leader`, `followers` (attempts still go to the leader)
or `relay` (gateways talk only to followers).

## On several machines

Compile with `javac -d classes src/*.java`, and start these in any order, each with `java -cp classes -XX:+UseSerialGC -XX:+UseTransparentHugePages -Xms3g Roofline`, `judge=j:16000`, and the same settings from above.

    judge    processes=7                                  # All but itself
    leader   listen=a:16001 log=/data/new.log
    follower listen=b:16001 log=/data/new.log leader=a:16001             # And likewise on c
    gateway  listen=g:16010,g:16011 id=0 feed=b:16001,c:16001 leader=a:16001
    gateway  listen=h:16010,h:16011 id=2 feed=b:16001,c:16001 leader=a:16001
    client   gateways=g:16010,g:16011,h:16010,h:16011 replicas=a:16001,b:16001,c:16001 part=0 parts=2     # And part=1

Gateways are numbered from `id`, below 63, and take the `feed` addresses in turn. Without `leader`, they send attempts there too. The log's file must not exist. `replicas` names the leader first.
"Visible" is timed for every watcher in the writer's own process, so no clocks are compared.
Nothing is authenticated, so use a network that you trust.

The runs in [one-log](../../store/one-log.md#on-real-machines) had 20 gateways fed by the followers, 20 clients with `threads=3` and 9 GB, and `workload=peak pace=3 gather=3 depth=3`.
