# One log on many machines

## The questions

One machine cannot hold the full port, and its loopback hides what a packet costs. So these need the 46 machines of [the first measurement](../../decisions/store/one-log.md#on-real-machines):

1. Does one group carry all 60,000 commits a second with TLS, where it collapsed at 28,000?
2. How many cores do the servers take, and how many packets does the leader send?
3. How do the handoff and each class's p99 compare with the prototype's on the same machines, and which stage is the longest?

## The answer

**No: one group carries about 40,000 commits a second there, and its handoff takes 20 ms even at half the port.** The leader's thread is the limit. The gateways are not, at 0.37 cores each.

All runs had TLS and no violation. They are in order, and each is a single short run. The second set is in [performance.md](../../../docs/performance.md#many-machines). Together they cost 133 core-hours.
The first set had other machines, and `e79b6adf` with three changes to the gateway:

| | Commits a second | Handoff, ms | Floor, loaded / idle | Leader's thread | Servers' cores |
|---|---|---|---|---|---|
| Prototype | 60,060 | 5.5, and a p99 of 86 | | 28% | 4.0 |
| One group | 36,760 | 140 | 4.8 / 4.7 | 96% | 11.5 |
| Half the port | 30,176 | 71 | 6.0 / 4.2 | 95% | 10.4 |
| The same with G1 and a young generation of 128 MB | 23,704 | 129 | 7.8 / 5.2 | 83% | 8.8 |

A profiler was attached during the warm-up of those three. The two at half size had kept up with 29,000 a second until then, and never recovered. The full run had begun to refuse calls by then. The second set had no profiler.

## Where the leader's time goes

A commit took the leader's thread 26 µs, and a follower's 9. The store's harness had said 5.5 and 2.3, and `moves` on a large machine 11 for the leader.

| Part | % of the thread |
|---|---|
| Applying | 23 |
| Deciding | 19 |
| Queues of turns | 12 |
| Admission | 11 |
| Answering | 10 |
| TLS and sockets | 8 |
| Decoding | 4 |

The hottest methods are hash look-ups, prefetchers and copies, so the thread seems to wait for memory. No counter was read to confirm that. The prototype's leader is hardly slower on these machines than on a large one, and it allocates nothing.

**A backlog makes each commit dearer.** In the collapse the leader cut about 30 batches a second, of 800 commits each. Each stage then meets objects that were made tens of milliseconds before. Thousands of hot calls also wait in the queues, and each repeats its request every 300 ms.

## Wrong guesses

- A quarter of `peak` on one machine had a worst p99 of 36 to 48 ms, and we made one group the default on that evidence. It says little of the whole port. `init` now makes twelve groups for six stores or more, until one group carries the port.
- We thought that a small young generation would keep new objects in the cache. It was worse, with pauses of 5 to 7 ms, though the host also withheld more in that run.
- Small batches moved the wait from the log to the queue before it. Turn holders waited there too, and `hotEntry` fell from 588 to 111 a second. They have been let past that queue since, which is not measured on many machines.
- Three groups are no middle way. They pay for time rounds, and their leaders were still two thirds busy.

## Next

1. Repeat the collapse on one machine first: `delayed.sh 1.5 ./hawser bench peak --gateways 3 --scale 0.04 --rate 12.5 --writers 32` collapsed there in about half of its runs, at 30,000 a second.
2. Split the leader's thread. No part is over a quarter, so tuning one will not give the factor of three that a short handoff needs. Its machine has idle cores for TLS and decoding, for applying, and for answering.
3. Refuse load before it is decoded, so that a backlog costs the leader nothing, and stop repeating requests for turns over a link that is up.
4. Take the hub's folding and copying off the lane that serves the shortcuts. They were two fifths of its time.
5. Move the lead away from a store whose host withholds cores.

# The second visit

## The question

Deciding now takes a quarter of the time in the store's harness, applying and the sockets have threads of their own, and waiting turns are not repeated. One machine cannot hold the whole port, and its cores are twice as fast as these, so it cannot say whether one group now carries 60,000 commits a second, or what limits it next.

## One group carries it

The code was `ad61df46` with a window for attempts in the lanes. The host withheld 1.6 to 2.2 of the first store's six cores throughout.

| | 96 cores | The prototype, led by that first store | 48 cores, by the second |
|---|---|---|---|
| Commits a second | 60,011 | 60,123 | 60,000 |
| p99, ms: ordinary; `hotEntry`; header | 70; 135; 103 | 111; 229; 918 | about 80; 160; 90 |
| Handoff and floor, ms | 6.95; 5.25 | 8.82 | |
| Servers' cores | 14.2 | 4.2 | |

The leader's thread was 43% busy, which is 7 µs a commit. Ten of the fourteen cores went to the gateways, and a third of their lanes' time to writing frames to sockets. A vote took 12.5 ms at the gateway, of which the batch and the log were 4.4. The lead left the bad store by itself, but that store went on feeding gateways.

**A frozen leader made it collapse.** The election took 0.46 s, but the bad store won it, and made 10,000 to 16,000 commits a second while three good stores stood idle. When a good store took over ten seconds later, it made 24,000 to 63,000, and the port was not normal by the end of the run. So a backlog still made commits dearer.

**After a restart of all stores,** on 48 cores, they listened after 4 s, had a leader after 7.7 s, and committed after 15 s. Ordinary calls were normal 3 s later, but the header's backlog lasted over 30 s: in a long queue a handoff took 9.9 ms at the median, and 10 is all that it may take.

We had guessed that speed was all that one group lacked. Being fast enough on the best store says nothing of the store that an election picks.

# The third visit

## The question

Elections now prefer the best follower, lanes hold a flood back, gateways leave a late feeder, and long queues keep their shortcuts. Each aims at hosts that withhold cores, which one machine does not have. Does the port meet its target for five minutes, and does it come through a frozen leader?

## No collapse, but the header still falls behind

[The performance page](../../../docs/performance.md) has the figures of `904c264c`. The earlier reports are in `first-visit` and `collapse.json`.

A frozen leader no longer made the port collapse, and in both runs a replica left a bad host by itself. In the long run's fourth minute, most seconds had a p99 of 35 to 60 ms in every class. Three things spoilt the rest:

- **A change of leader costs 7 s, even a planned one.** The ordinary p99 was over a second for five of them. So moving the lead to a better store can cost more than it gains.
- **The header has too little slack.** At 7.7 ms a handoff, a backlog drains at 30 calls a second. While the leader's host withheld 15 to 27% of its time, it did not drain at all.
- **A slow follower stalls the gateways that it feeds,** it seems. The stalls of 230 to 490 ms at seconds 71, 145 and 238 each came while a follower's host withheld over a fifth.

We had suspected checkpoints, which each store writes every 24 s, and garbage collection. Most checkpoints left no mark, and no pause of a replica reached 30 ms. The leader was writing a checkpoint in each of those three stalls, though, so that is not ruled out.

# Four ports

## The question

`peak --scale 4` has never given a result, and one machine holds a sixteenth of it. Do eight groups on twelve stores carry its 234,000 commits a second, with which p99s, and what does a commit cost against one port's 223 µs?
The gateways keep their proportion of 20 to a port. The drivers get four cores in place of six, since at one port none used more than 2.4.

## They collapse

**Four ports made 136,500 commits a second, and every class's p99 was infinite.** There was no violation: 94,064 unknown outcomes were all resolved, and 75,456 final copies were equal.
It is one measured minute of `96ddfe8e` with TLS, after a minute of warm-up, on 12 stores of 6 cores, 80 gateways of 3 and 80 drivers of 4. It cost 145 core-hours. [The report](reports/four-ports.json) has all figures.

| | One port, `904c264c` | Four ports |
|---|---|---|
| Commits a second | 60,016 of 60,000 | 136,521 of 234,000 |
| Ordinary p50 until visible, ms | 23 | about 7,000 |
| The header's commits a second | 101 | 0.6 |
| Servers' processes: cores, and µs for a commit | 13.4 and 223 | 77.5 and 568 |
| The same cores with all processes connected, but no commit | | 28 |
| Packets a second from a leading store | 11,000 | 17,000 to 29,000 |
| Mean floor, loaded and idle, ms | 5.8 and 7.2 | 72 and 9.3 |

No single thread was full, and one run cannot rank the causes. These are what we saw:

- **It was slow before it was loaded.** In the first seconds of the ramp, at 10,000 to 40,000 commits a second, the ordinary p99 was already 0.7 to 0.9 s. One port has 40 to 130 ms then. Over 1% of the calls failed from 86,000 a second on.
- **Some host is always bad.** Hosts withheld over a core, on average, from 3 of the 12 stores, 11 of the 80 gateways and 16 of the 80 drivers. A view that spans groups waits for the slowest of them, and 38% of the failed calls were refused for a stale view.
  The idle floor's queued p99 was 336 ms, so by our own rule the run counts as neither met nor missed. That does not excuse the cost.
- **Chatter grows with stores times gateways.** A store that led nothing sent 9,400 messages a second, of 32 bytes on average, and nine in ten of its packets went to gateways. It had twelve connections to each of those. Every store's control thread was a third busy, against 5% for a spare store at one port.
  We did not trace which messages those are. The directory's log took 279 entries a second.
- **Leaders feed the gateways themselves,** all but the hot one at 26 to 51 MB a second, where one group leaves that to its followers. Their threads were 65 to 83% busy with 17,000 commits a second each, which is about 43 µs a commit, against 8.
- **The lead finds no rest.** The hot group changed its leader eight times in 95 s, and three times it went to a store whose host withheld 1.35 cores.

So the goal for cost is missed by a factor of two, and the next step is to count the messages by their kind in an idle cluster of this shape. The simulation can do that.

## What the benchmark itself lacked

The first start failed after a minute, because twenty loaders together were refused as overloaded, and did not try again. Now they do. In the second, opening took four minutes and a third of the cost, because each driver opened its 158 processes one after another.
In a run of several parts it now opens four at once, which at one port shortened the time from the first election to the load from 108 s to 75.

# The fourth visit

## The question

A change of leader cost 7 s at full load, and one machine cannot carry that load. Do followers that rehearse leading, and gateways that repeat less, shorten it?

## Rehearsing is not enough, but small batches help

Each row is one run of `peak --fault freeze-server` with TLS, of 51 s after 50 s of warm-up, on the same 46 machines. They ran in the order 2, 1, 3, had no violation, and cost 46 core-hours. The same store won the election in the last two rows, and another in the first.

| | Longest stall of commits, and of views, s | Ordinary calls normal after, s | Failed: header, others | Thousand commits in each second from the strike |
|---|---|---|---|---|
| `96ddfe8e` | 0.98, 1.30 | 9 | 205, 2 | 7 27 44 64 75 81 88 74 74 60 |
| With rehearsals and fewer repeats | 0.73, 0.84 | 12 | 877, 16,862 | 17 45 60 59 56 61 64 71 76 65 |
| Also with small batches in a backlog, and no turns for its losers | 0.55, 0.90 | 6 | 62, 0 | 17 47 66 81 87 58 61 60 56 63 |

A leader that has rehearsed reaches the offered rate a second sooner. But what ends a backlog is the surplus over that rate, and in the second row there was none for five seconds.

In the last two rows the header was 7 to 10 s behind before the strike, from the warm-up on, so its failures say little of the fault. In one the leader's host had withheld 10 to 50% of its time. In the other it withheld at most a quarter, and yet the header made only 29 to 50 commits a second for eight seconds of the ramp.

# The fifth visit

## The question

What is the release's number at full load, with no profiler, and how does its handoff compare with the prototype's on the same machines?

## The target is still missed

There was money for one run of five minutes, where the rules ask for three. It is of `e5824b91c` with TLS, after 60 s of warm-up, with drivers of four cores. [The report](reports/release.json) has 60,011 commits a second, 29 unfinished calls on the header, and no violation.

| | Hawser | The prototype, before and after |
|---|---|---|
| The header's p99, ms | 6,685 | 80 and 401 |
| The other hot classes' | 221 | 76 and 238, until confirmed |
| The worst ordinary class's | 91 | 42 and 164 |
| Handoff, ms | 8.09 | 6.47 and 7.51 |
| Floor: mean and queued p99, ms | 5.82 and 1,688; idle 4.75 and 25 | |
| Servers' cores | 13.2 | 4.1 and 4.2 |

The prototype ran for 20 s, and was led by the first store, which Hawser left as slow. So the ratio of the handoffs flatters us.

The header was behind for most of the first 75 s. A replica had been moved in the last 23 s of the warm-up, and the measured time began with a backlog. Later the header's p99 passed a second twice more, for 4 s and for 9.

A run with a frozen leader followed. Its election took 0.44 s, but our time ran out during its audit, so it has no report.
