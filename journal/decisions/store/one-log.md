# One log carries the port

**Status: current.** It is the plan, and the pages whose names begin with `one-log-` say what was built.

This page has the problem, the evidence, and the design that the work began with. All figures for Hawser are of 444260d4, and "today" and "now" mean that code. **The design is a plan:** the pages whose names begin with `one-log-` say which parts are built, and what each gained.

## The problem

Hawser misses its target, a p99 of 100 ms for the worst class of `peak`, because of its shape, and tuning will not mend that. A port is spread over twelve small groups, so every commit and every view pays for agreement between them.
A [bare prototype](../verify/roofline/README.md) of another shape carries the same port on a sixth of the processor time, and about meets the target. Nor is Hawser ahead of [its peers](../verify/peers.md): it makes 46,000 moves a second, where PostgreSQL makes
175,000 with no feed, and Valkey 44,000 with a live copy.

The goals are medians of three alternated runs on 32 cores, with default settings and no violation. One data group becomes the default once it beats 444260d4 on `peak` and `moves`.

| | 444260d4 | Goal |
|---|---|---|
| `moves`, commits a second | 46,000 to 65,000, by machine | 4 times that |
| The same with `--clients 4` | not measured | half of the prototype's 406,000 to 461,000 |
| The servers' processor time for a move | 110 to 130 µs | a fifth |
| A lone commit, p50 | 2.0 ms | at most PostgreSQL's 1.06 ms, and 1.4 times the prototype's |
| The servers' cores under `peak --scale 0.25 --gateways 3` | 8.9 times the prototype's | at most 2.2 times |
| The live heap from minute 10 to minute 40 of that load | not measured. Outcomes take 11 bytes a commit for 65 minutes, which is 2.6 GB at full size | within 5% |

## On real machines

Full `peak`, on 2027-01-08, all within 35 minutes on the same 46 virtual machines: 6 stores of 6 cores, 20 gateways of 3, and 20 drivers of 6. Hosts withheld up to a core of a store, and how much changed from minute to minute.
Hawser is 444260d4 with TLS, measured for 45 s. The [prototype](../verify/roofline/README.md) used three of the stores, ran for 20 or 30 s, and has no TLS, fault handling, ordered keys or object mapping. Every run is here, and all passed their checks. Times are in ms.

| | Commits/s | Header: commits/s; handoff; visible p99 | Ordinary commits: confirmed p50; visible p99 | Cores of the servers' processes | Packets/s from the hot leader |
|---|---|---|---|---|---|
| **Hawser as released,** run 1 | 59,286 | 20; 51; never | 64 to 81; 1,303 to 2,556 | about 24 | 21,600 |
| Run 2 | 60,010 | 34; 29; never | 43 to 63; 145 to 186 | about 24 | 33,500 |
| Hawser with one group, no time rounds, and pacing ([patch](../verify/roofline/one-group-without-rounds.patch)) | **27,667** | 6; 161; never | over 4,000; never | about 13 | 7,500 |
| **Prototype,** six runs | 60,000 | 95 to 102; 5.6, 9.7, 5.8, 4.9, 5.7, 5.5; **70, 2,621, 94, 48, 127, 74** | 12 to 20; 54, 80, 45, 47, 57, 49 | 4.0 to 4.3 | 1,400 to 1,600 writes |
| The same with three hops in a handoff, four runs | 60,000 | 96 to 105; 6.8, 5.5, 4.7, 6.2; 819, 70, 63, 258 | 13 to 16; 47 to 63 | 4.0 to 4.2 | the same |
| With two hops, which the promises forbid | 60,000 | 101; 6.6; 135 | 16; 80 | 4.1 | 1,300 writes |
| With no pacing, and the leader feeding all gateways | 60,000 | 94; 10.6; 6,816 | 16; 88 | 4.3 | 6,900 writes |
| With three times the ordinary rates, and three hops | 175,807 | 96; 5.9; 156 | 13; 143 | 5.2 | 1,600 writes |

The prototype's visible p99 is over all entries but the header's. Its `hotEntry` has no turns, and took 80 to 254 ms at p99 in the six runs.

What this says:

1. **Switching today's code to one group fails.** The leader's thread was 95% busy at under half the load. The store must become cheap first.
2. **One log has room for about three ports.** The prototype's leader was 26% busy at one, and 40% at three.
3. **The header needs a mean handoff under 6 ms.** The prototype's header met 100 ms in four runs of six, so there is no slack for waste.
4. **The machine mattered more than the number of hops.** The run of 2,621 ms had its leader on a store whose round trip to the writers was 5.1 ms, against 2.7 on another store a minute earlier. That same store had 2.7 a quarter of an hour later.
   Three hops showed no gain through this noise. With one group only the leader and its quickest follower must be good, so the lead should go where the round trips are shortest.
5. Hawser's own packets raised the bare floor from 7.3 and 5.7 ms to 17.5 and 12.3.

## On one machine

With a round trip of 1.5 ms and a quarter of `peak`, on a 32-core machine that ran nothing else, alternately:

| | Six groups, the default | `--groups 1` |
|---|---|---|
| The header: commits/s; visible p99 | 79, 86, 73; never, 8,716, never | 97, 100, 102; never, 180, 328 |
| `crossMove`, visible p99 | 106, 74, 84 | 61, 45, 59 |
| Servers' cores | 10.0, 10.2, 9.9 | 7.9, 8.3, 8.0 |
| With no delay: `moves`, commits/s | 65,292; 66,657; 62,598 | 58,381; 47,231; 48,969 |
| A lone commit, confirmed p50 | 2.4, 1.9, 2.6 | 1.4, 1.8, 1.7 |

The prototype makes 406,000 to 461,000 moves a second through one log, for 6 µs of the servers' time each. Hawser takes 110. [The profile](#the-profile) says where that goes.

## In the simulation

A commit takes ten network hops and one fsync, where six hops would do. Four of them are the two time rounds. This load was like `peak`, with 60,000 commits a second, 3,150 processes, 6 stores, 20 gateways and 1 ms a hop.
Each row is one seed and 0.6 s, with free processor time. Real lanes space their rounds out when they are late, so 233,000 is an upper figure.

| | Packets/s between servers | Of those, time rounds | The busiest store sends | Ordinary commit, p50 |
|---|---|---|---|---|
| 12 groups | 420,000 | 233,000 | 46,700 | 12.9 ms |
| One group | 279,000 | 233,000 | 39,000 | 13.2 ms |
| And no time rounds | 83,000 | 0 | 19,300 | 7.9 ms |
| And lanes send every 4 ms | 30,000 | 0 | 16,400 | 9.9 ms |

## The options

Only the first two were run in Hawser.

| Option | Why not |
|---|---|
| Go on tuning many small groups | That was tried at length. Even on quiet hosts, the header's best p99 at full size was 279 ms |
| One group, with today's store | It collapsed at 28,000 commits a second. The leader takes 15 to 18 µs for a commit |
| A global order above the groups | It adds a round of replication to the handoff, or lets one failure stop all shares. One group already is a global order for a port |
| Hand a value on before it is durable | It breaks the promise that nobody sees what may yet be lost, and it showed no gain in the prototype's one run |
| A cluster for each port | It has no commits across ports |
| **One large group, with a cheap and quiet leader** | Chosen. Its price is that a port has one fate |

## The design

Each share keeps its own ordered log, validation stays optimistic, and commits still span groups. What changes is that a group is large, and that nobody pays for a second one until there is one.

1. **The log holds effects.** The leader decides once, as an attempt arrives, against the applied state plus a table of the writes that are not yet committed. It logs the resulting entries. Followers apply them and validate nothing.
   So deciding overlaps replication, a loser costs the log nothing, and the rules for deciding stop being a format. The log is then also the change feed, the continuous backup and the past.
2. **The deciding thread does little else.** Versions are found by hash. Entries stay encoded from the writer to the watcher. Ordered structures, checkpoints and copies are other threads' work. Its budget is about 3 µs a commit, where it now takes 15 to 18.
3. **With one data group, its log is the order.** No time rounds, pledges, headroom or lag are on the way. A verdict travels with its entry, and a commit takes six or seven hops, not ten.
4. **The leader is quiet.** Followers feed the gateways. Under load, gateways gather attempts and the leader paces its batches, while an idle system waits for nothing. Dropping the rounds without gathering sends the leader 56,000 packets a second.
5. **A grant carries the view.** The leader has every share of the holder, so it sends what the holder lacks from its tail, and most of that one turn early. A handoff needs no excerpt, lag or hub, and should cross as few threads as it can.
6. **Gateways and clients are thin.** A frame is one copy for each share and one write. The roofline is 9 µs a frame and 0.3 µs a delivery.
7. **More groups are for growth.** A busy group splits at a boundary that few commits cross, and idle groups merge. What commits across groups need should be paid once a batch, by leaders, and not once a commit by every lane.

## Traps

- **Nothing that rests on an uncommitted write may leave the leader:** no verdict, failed guard, returned value, grant or copy. A leader that loses its place drops its table.
- **The table holds more than writes:** also the outcomes, fences, marks and seals that are not yet committed. Look an attempt's id up first, or one that is sent again is denied by its own write, and its body commits twice. Keep returned values with the outcome.
- **Ordered structures lag behind the deciding thread.** Ranges, absent keys, places in lists and unique keys must also be validated against the writes that those lack.
- **Effects rest on the batches before them.** Each batch names its term and its predecessor, and replicas check both. A proposal that is refused voids all later decisions.
- **A no that could turn into a yes must still be logged.** Only a stale read is final without that. [This bug](../../bugs/no-to-an-adopter-without-the-log.md) shows why.
- **A new leader decides nothing** until it has applied all of the log before its term.
- **A follower feeds only what is committed and applied,** and nothing while it rejoins. An open, a view's age and a read-only commit still need the leader's proof that it leads. Only such a leader may call a bookmark lost, or a follower that lags would stop the port.
- **Going from one group to two** must be logged in the first, which then turns back attempts from gateways that have not heard. **In a merge,** the survivor takes over outcomes, fences, floors and eras, and rounds end only once its time is above all that the others gave or pledged.
- **One group is one fate.** An election, a 32 MB commit, a checkpoint or a large open now concerns the whole port, and every outcome and object is in one heap.
- **Code that is seldom used rots.** Keep half of the simulation's seeds, and of torture and audit, on several groups.
- **Format 5 logs attempts.** Reading an old folder needs the old rules once. Keep them in the migration, and nowhere else. No replica knows how much of its tail is committed. So translate entry for entry, with terms, indexes, votes and the marks of an incomplete disk, and neither drop the tail nor checkpoint it.
- **Forgetting outcomes.** One unknown must not pin its origin's later outcomes. Floors are logged, and outlive connections.
- **History is data too.** A replica that is rebuilt from a checkpoint must fetch it as well.
- **Verdicts in the feed** must name the attempt's number and digest. An entry names only the id.
- **A retired group** still has outcomes that may be asked for during a day, and clients have bookmarks in it. Never use its number again.

## The profile

These runs were made before the prototype had turns on the header.

**At equal load, Hawser's servers use about 5 to 8 times the CPU of a bare prototype that paces its batches.** The prototype carries all of `peak` on one log with **3.3–3.4 cores, or 56 µs a commit**. Four fifths of that is fan-out.

### Method and noise

- Twelve virtual cores, JDK 25, loopback, real fsync, no TLS. Hawser and the prototype alternated.
- **The machine was busy:** load average 21–112, and up to 1.2 of the twelve cores stolen. Hawser made under half its documented `moves` rate. Trust ratios more than absolutes.
- Between repeats, CPU differed by up to about 25%, rates by 30% and p99s by up to tenfold.
- Windows were 4–8 s for the prototype and 5–15 s for Hawser, with compilers still running. Semicolons separate runs. † had a profiler attached.
- **The prototype omits** faults, checkpoints, the ledger, ordered keys, held snapshots, object mapping, downloads and contention control. It is a floor, which a product will not reach.
- It checks tallies, one slot per container, every copy's hash and, unless the log has wrapped, replay from disk. Both planted validation bugs failed their runs.

### The prototype

#### (a) One log: 2 million containers, 8,192 moves in flight

|Gateways fed by|Thousand moves/s|Leader µs|Each follower µs|Gateways µs|Leader's loop busy|
|---|---|---|---|---|---|
|Leader|**461; 406; 447**|2.1; 2.4; 2.2|1.5; 1.6; 1.6|1.1; 1.3; 1.2|89; 87; 92%|
|Followers|367; 349|2.2; 2.2|1.8; 1.9|1.4; 1.4|73; 71%|

The leader's loop is always the busiest thread. The second row met 3.5 ms fsyncs and a stolen core, so the rows do not compare.

#### (b) Fan-out at a quarter of `peak`: 788 subscribers, 1.59 million deliveries/s

|Beat|Frames/s|Gateway cores|µs/frame|µs/delivery|Subscriber cores|Visible p99, ms|
|---|---|---|---|---|---|---|
|10 ms|86,700|1.18; 1.28|13.6; 14.8|0.74; 0.80|1.71; 1.73|39; 36|
|20 ms|49,900|0.91; 0.90|18.2; 18.1|0.57; 0.57|1.56; 1.51|32; 30|
|50 ms|27,400|0.64; 0.71|23.2; 26.0|0.40; 0.45|1.30; 1.42|56; 58|

Each µs column divides the whole gateway. A fit separates them: **9.3 µs a frame plus 0.27 µs a delivery**. Subscribers pay 6.0 and 0.76. Making a frame takes 1–2 µs, and `write` 10–14.

#### (c) A lone commit, until confirmed

||p50, ms|p99, ms|
|---|---|---|
|Prototype (fsync 0.29; 0.53; 0.31 ms)|**0.62; 1.06; 0.72**|1.5; 3.1; 1.5|
|Hawser, 1 group|1.71|4.2|
|Hawser, 6 groups|2.43|6.5|

#### (d) The leader's packets a second, in thousands: 20 gateways, 3,150 subscribers

*Paced* means a batch every 2 ms at most, with gateways gathering for 2 ms. *Relay* also sends attempts through followers. MTU segments are computed from each write's size.

|Commits/s|Feeder|Writes|Segments at MTU 1,500|Bare ACKs|Paced: writes / segments / ACKs|
|---|---|---|---|---|---|
|15,000|Leader|37.9|41.2|1.8|9.7 / 18.5 / 0.3|
|15,000|Followers|3.3|5.5|8.8|1.8 / 4.9 / 5.5|
|15,000|Relay|7.6|8.8|2.7|not run|
|60,000|Leader|28.9; 31.2|59.1; 59.9|5.0; 6.1|8.7 / 45.1 / 0.5|
|60,000|Followers|8.0|18.4|23.7|1.8 / 14.9 / 5.5|
|60,000|Relay|8.2|18.9|3.9|**1.7 / 14.8 / 1.5**|

Writes follow batches times gateways, not commits. Unpaced, a faster disk means more packets. Feeding from followers leaves the leader acknowledging every gateway, unless attempts are relayed too. Subscribers were near saturation in the first unpaced and the paced leader-fed runs at 60,000.

### Hawser on the same cores

|`moves`, 200,000 containers|Thousand commits/s|Servers, µs/commit|Client, µs/commit|
|---|---|---|---|
|Hawser, 6 groups (default)|35.6†; 36.9; 39.8|144†; 134; 121|76†; 79; 78|
|Hawser, 1 group|31.0†; 28.9; 28.8; 30.7†|101†; 99; 101; 101†|81†; 77; 83; 77†|
|Prototype, also 1,024 in flight|349; 268|6.9; 8.7|2.8; 3.3|
|Prototype at Hawser's rate, paced 5 ms|32|19.8; 16.5|5.7; 5.4|
|The same, unpaced|32|32.6|5.9|

A copy of Hawser was also patched ([the patch](../verify/roofline/one-group-without-rounds.patch)). Skipping time rounds is sound only with one group. No run had a violation, but `bench` does not check real-time order.

|`peak --scale 0.1`, separate gateway|Server cores|Of them, gateway|Worst visible p99, ms|
|---|---|---|---|
|Hawser, 6 groups|5.31†; 5.68; 5.25|1.63†; 1.66; 1.66|268†; 92; 159|
|1 group|4.19†; 4.28; 4.13|1.83†; 1.84; 1.84|99†; 69; 73|
|and no time rounds|3.03; 3.08|1.32; 1.34|57; 606|
|and batches paced 2 ms, attempts gathered 1 ms|2.76; 2.62|1.36; 1.24|103; 69|
|and one lane for three|2.30; 2.26|0.98; 0.93|285; 186|
|Prototype, unpaced|1.09|0.42|26 (all entries)|
|Prototype, paced|0.84; 0.96|0.38; 0.43|25; 27|

During the run with 606 and both paced runs, the twelve cores showed 2–4 cores of other load.

#### Where it goes

Servers' µs a commit, from async-profiler with kernel stacks:

||`moves`, 1 group|`moves`, 6|`peak`, 1|`peak`, 6|
|---|---|---|---|---|
|Socket calls and wake-ups|6|20|197|218|
|Netty and messaging|5|13|106|122|
|Log threads, fsync|4|11|53|78|
|Trees|25|30|43|53|
|Decoding, encoding, digests|15|19|49|70|
|Raft, rounds, other logic|18|36|102|170|
|Checkpoints|12|3|10|6|
|Collector|7|7|26|30|
|Compilers|7|4|28|38|
|**All**|**98**|**140**|**615**|**783**|

- **`moves` pays for each commit.** With one group the leader takes 18 µs (trees 7, coding 5), each follower 10 (trees 6), the lane 15 (coding 5), and hubs 12 (trees 6).
- **`peak` pays for each message.** The first three rows are 53–58% of it.
- **Time rounds run nearly once for each commit.** With one group, a follower's server sends 5,500–7,000 packets a second, and 1,100–1,300 without rounds. The stores' control threads, which answer them, take 92 µs a commit: more than both followers' store threads.
- **Garbage** is 31 KB a move in the servers, and 18 in the client. Allocating it is spread over the other rows.
- **The client** takes 78 µs a move: mapping and coding 22, call logic 18, collector 13, the benchmark itself 10. In `peak`, folding tails is 45% of its workers' time.

#### What saturates with `--groups 1`

**The leader's store thread, at 34,000–38,000 moves a second here.**

|Load|Commits/s|That thread: running, and waiting for a core|
|---|---|---|
|1,024 in flight|29,000–31,000|52–57%, 4–5%|
|4,096 in flight|34,500|64%, 7%|
|Three clients, 1,024 each|38,400; 34,500|69%, 15%; 67%, 16%|
|`peak --scale 0.1 --rate 4 --writers 16`|17,700, with 97,407 unfinished|61%, 35% (the drivers took six cores)|

With three clients no other server thread passed 38%. The leader never reaches 100%, probably because it keeps one batch in flight. At 18 µs its ceiling would be 55,000, so **one group cannot carry `peak` on this machine today**.

### The roofline

Full `peak` was **measured**, paced, with four gateway threads and a 20 ms beat. Shares had a quarter of their objects, to fit in memory. The tenfold column is **extrapolated**, with ten hot berths.

||`peak`|Ten times|
|---|---|---|
|Commits, deliveries a second|60,000, 3.95 million|600,000, 39 million|
|Three replicas, cores|0.65|about 3|
|Gateways, cores|2.65; 2.77; 2.72|about 28|
|**Servers, cores**|**3.29; 3.41; 3.36**|**about 31**|
|Subscribers, cores|3.7; 3.9; 4.0|about 39|
|Frames a second (MTU segments)|190,000 (460,000)|1.9 million (4.6 million)|
|Out of gateways|4.2 Gbit/s|42 Gbit/s|
|Out of the leader|44 MB/s, 2,600 writes/s|190 MB/s, if followers feed|
|Each disk|11 MB/s, 430 fsyncs/s|96 MB/s, as many fsyncs|
|Memory of a replica, at full size|0.9–1.1 GB|about 9 GB|
|Memory of gateways, without base copies|0.12 GB|about 1 GB|
|Memory of all subscribers, scaled to full size|31 GB|310 GB|

- The fit from (b) predicts 2.8 gateway cores. Seven tenths of their time is in `write`.
- With 20 gateways the servers took 4.0–4.6 cores paced, and 4.7–5.2 unpaced. Hawser's documented 22 had TLS and a tunnel, so it is not like for like.
- Visible p99 over all entries was 76; 38; 51 ms. **The header's confirmed p99 was 188; 50; 209 ms**, and up to 8 s in (d). Plain retries do not meet the target, so keep turns.
- **At ten times, one log has no headroom.** `peak`'s ordinary mix at 275,000 a second kept the leader's loop 42% busy, which extrapolates to 92%. Plan for two or three logs, or a leader on several threads. Several logs need time rounds or a substitute again.

### Changes to Hawser, by expected gain

|Rank|Change|Gain|Evidence|
|---|---|---|---|
|1|**One log while it suffices, without time rounds**|44% of `peak`'s server CPU|Measured in Hawser: 5.4 to 3.05 cores. At full size it needs change 2|
|2|**A cheap store:** hash index, encoded records, validation once and ahead of replication|Leader 18 to perhaps 4–5 µs, and so three to four times the rate of a log|Prototype: 2.2 flat out, 6–8 for the whole process at 32,000/s. Trees, coding and collector are 47 of 98 µs|
|3|**Thin gateways:** forward attempts undecoded, give each lane its own feed, write frames straight to sockets|Up to two thirds of gateway CPU, the largest cost at scale|1.3 cores against 0.4 after changes 1 and 4. One lane saved 26% but worsened p99|
|4|**Pace batches under load**|12% more; 40% of the leader's packets|Measured in Hawser. Prototype: 3.5 times fewer writes. It costs about 1–2 ms|
|5|**A cheaper client**|Up to five or six times in `peak`; nothing for servers|3.5–3.9 cores against 0.6–0.7, though Hawser's also browses and maps objects|
|6|**Feed and relay through followers**|About 3 times fewer leader packets, but no less CPU in all|Table (d). It matters where packets are dear|
|7|A 50 ms beat|A quarter of gateway CPU|Table (b). Not advised: it adds 26 ms|

Only changes 1 and 4 were tried in Hawser, and at a tenth of the scale, which overstates the costs of each batch. Tuning the collector could gain 4–7% at most.

### Other runs

- **One failed its check.** At ten times `peak`'s ordinary rates, subscribers, gateway and leader were all over 90% busy at 465,000 commits/s, with 2.1 attempts each. The audit began with 206,016 calls in flight. The judge now waits for those. It was repeated only at half the rate, which passed.
- Trials, all correct: 259,000 and 435,000 moves/s; a quarter of `peak` on 1.51 cores; 266,000 moves/s on JDK 17 with the README's commands for several machines, on loopback. Hawser's trial made 31,642.
- The servers of (d) at 15,000 took 4.3–4.7 cores, and 3.3–3.5 paced.
- Not run: Hawser at scale 0.25, TLS, several real machines.
