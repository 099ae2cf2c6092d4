# How strong are the peers?

**Status: current.**

**Much stronger than we said.** We set PostgreSQL up as an application commonly uses it, measured 12,500 to 19,000 moves a second, and called Hawser five times as fast.
Set up as an expert would, it makes 175,000, and Hawser is ahead of neither it nor Valkey. [The peers' page](../../../verify/peers/README.md) has the current figures, and [one-log](../store/one-log.md) the design that followed from them.

## What was wrong with the first comparison

It gave Hawser 1,024 moves in flight on one connection, which the client and the servers batch, and PostgreSQL 128 connections with two round trips and a commit for each move. So it compared two ways of calling.

| PostgreSQL | Moves a second |
|---|---|
| 15.18 on 16 cores: SERIALIZABLE, with the logic in the client | 11,472 to 19,188, by machine |
| The same with NOTIFY and 100 subscribers | 668 |
| 18.6 on 28 cores: a stored function, and a call for each move | 34,002 to 46,374 |
| 32 moves in a call | 151,740 to 175,392 |
| The same with moves that may collide | 96,048 to 114,443 |
| 32 moves in a call, counted once logical decoding has delivered them | 44,471 to 55,900 |

The version, the cores and the calls changed together between the second row and the third, so that step cannot be divided among them. The later rows differ only in the calls and the feed.
We had noted that logical decoding "may be much faster than NOTIFY", and did not try it. Valkey was not measured at all.

## What it took

- **PostgreSQL's batches deadlock if their moves collide.** The fastest function needs a driver that keeps its moves apart, which only a single process can do. The other uses SKIP LOCKED, and declines a move whose rows are locked.
- **A hot row** is fastest behind an advisory lock, which wakes one waiter at a time. The row is unlocked before the change is durable, and a second commit waits for the disks.
- **Valkey's `WAITAOF` takes up to a second by itself,** as that is how often replicas report unasked. A `WAIT 1 0` before it makes the primary ask them.
- **The driver's subscriber** now keeps arrays in place of maps, so that it does not limit a fast feed.

## The first results

These were taken on 2027-01-04, before Hawser was written, with Apache Ignite 2.18.0, etcd 3.4.23 and PostgreSQL 15.18, and with the logic in the client. Each step had a ramp of 3 s and was measured for 15 s.
[first-results.txt](peers/first-results.txt) has every line. PostgreSQL had 4 GB of shared buffers, and not yet `wal_level = logical` or the larger WAL settings.

| peer | set-up | feed |
| --- | --- | --- |
| Ignite | native persistence, WAL FSYNC, 2 backups, FULL_SYNC, 400 partitions, thick client; OPTIMISTIC SERIALIZABLE, or PESSIMISTIC REPEATABLE_READ | one filtered continuous query a subscriber |
| etcd | jetcd to the leader; member-local read, then a compare-revision txn; `GOMAXPROCS=5 GOGC=400` | one watch a share |
| PostgreSQL | two standbys, `ANY 1`; SERIALIZABLE, or READ COMMITTED with FOR UPDATE | LISTEN/NOTIFY; the writer puts the whole move in the payload |

### MOVE

| peer | one client p50 / p99 ms | best commits/s (clients) | its p99 ms | server CPU-s per 1,000 | repeats at that concurrency |
| --- | --- | --- | --- | --- | --- |
| Ignite | 8.5 / 12.3 | 2,854 (128) | 104 | 2.5 | 2,058; 2,356 |
| etcd | 4.0 / 8.0 | 2,061 (64) | 114 | 3.8 | 1,956 |
| PostgreSQL | 1.9 / 5.4 | 12,507 (128) | 26 | 0.82 | 11,472; 11,735 |
| Ignite LOG_ONLY (no fsync, for reference) | not run | 11,326 (128) | 28 | 0.96 | 10,037 |

Every check passed: no container misplaced, no acknowledged move lost.

### MOVE+WATCH

| peer (clients) | commits/s | commit-to-visible p99 ms | in two slots | in none | moves delivered |
| --- | --- | --- | --- | --- | --- |
| Ignite (16) | 1,274 | 11 | 12,397 | 24,538 | 43,274 |
| Ignite (128) | 1,673 | 128 | 11,860 | 26,823 | 54,208 |
| etcd (16) | 1,929 | 131 | 158 | 203 | 69,234 |
| PostgreSQL (16) | 668 | 53 | 0 | 0 | 22,872 |
| PostgreSQL (128) | 668 | 264 | 0 | 0 | 24,480 |

- Commit-to-visible starts when the writer has built its writes, so it includes the commit.
- Torn views are counted once an episode, after each delivered batch, ramp included. "None" means that the
  container's record names a followed slot but no followed slot holds it.
- etcd delivers a txn whole within one watch, so it tears between watches. One range watch over adjacent
  shares should not tear; that was not run.
- In both Ignite runs with 128 clients, 12 of the 100 subscribers were still stale 20 s after the writers
  stopped (3,804 keys in the second). The cause, in Ignite or in this driver, was not found, and updates
  that never arrived are missing from the p99. All other runs converged.
- PostgreSQL with logical decoding and a fan-out service was not tried, and may be much faster than NOTIFY.

### HOT

| peer, mode | commits/s | attempts per commit | p99 / max wait s | commits per writer min / median / max | writers with none | Jain |
| --- | --- | --- | --- | --- | --- | --- |
| Ignite retry | 3 | 533 | 15.2 / 15.2 | 0 / 0 / 2 | 351 | 0.12 |
| Ignite backoff | 169 | 10.7 | 13.1 / 15.9 | 0 / 6 / 36 | 27 | 0.63 |
| Ignite PESSIMISTIC | 225 | 1 | 2.4 / 2.4 | 9 / 9 / 10 | 0 | 0.997 |
| etcd retry | 20 | 319 | 14.9 / 15.0 | 0 / 1 / 4 | 185 | 0.44 |
| etcd backoff | 166 | 8.4 | 15.3 / 15.9 | 0 / 5 / 40 | 46 | 0.52 |
| PostgreSQL retry | 150 | 52 | 10.5 / 15.2 | 0 / 6 / 15 | 2 | 0.83 |
| PostgreSQL backoff | 470 | 4.5 | 11.9 / 15.8 | 0 / 14 / 96 | 17 | 0.51 |
| PostgreSQL FOR UPDATE | 253 | 1 | 7.0 / 15.2 | 3 / 11 / 20 | 0 | 0.93 |

The final counter was right every time. A wait near 15 s is the whole run, so it is a lower bound.

### FAILOVER (64 clients, one kill each)

| peer | longest gap in commits | lost moves |
| --- | --- | --- |
| Ignite, coordinator killed | 1.2 s | 0 |
| etcd, leader killed | 2.0 s with a 0.5 s client timeout; 5.2 s with a 5 s one | 0 |
| PostgreSQL | not run: it has no automatic failover of its own | |

`kill -9` on loopback closes sockets at once and keeps the page cache. It tests neither a silent machine
nor a power cut.

### Caveats

- **The machine and its disk were shared with another benchmark**, which kept the other 16 cores 0-99% busy.
  The same PostgreSQL step (64 clients) gave 12,236 and 7,381 commits/s, and one Ignite one-client run had
  a p99 of 187 ms. Most cells are single runs. Treat differences under 2x as noise.
- Servers and driver shared 16 virtual cores (AMD EPYC) and one virtual disk. A loopback round trip took
  0.11 ms and an fdatasync 0.2-0.5 ms. Compare only with numbers taken on the same machine.
- Ignite waits for all three copies; etcd and PostgreSQL wait for two.
- Ignite's FSYNC mode is its limit here. Neither 64 stripes nor synchronous file I/O helped in short trials.
- etcd is Debian's old 3.4 build. With default Go settings it peaked at 1,431 commits/s.
- All clients and subscribers are threads in one JVM, and the driver remembers where containers are, which
  saves each peer a read round trip.
- **Ignite 3.1 has no result.** It started and loaded, but in two tries client threads hung during the first
  MOVE run. The cause was not found, and its adapter is not kept.
