# One log on many machines

## The questions

One machine cannot hold the full port, and its loopback hides what a packet costs. So these need the 46 machines of [the first measurement](README.md#on-real-machines):

1. Does one group carry all 60,000 commits a second with TLS, where it collapsed at 28,000?
2. How many cores do the servers take, and how many packets does the leader send?
3. How do the handoff and each class's p99 compare with the prototype's on the same machines, and which stage is the longest?

## The answer

**No: one group carries about 40,000 commits a second there, and its handoff takes 20 ms even at half the port.** The leader's thread is the limit. The gateways are not, at 0.37 cores each.

All runs had TLS and no violation. They are in order, and each is a single short run. The second set is in [performance.md](../../docs/performance.md#many-machines). Together they cost 133 core-hours.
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

[The performance page](../../docs/performance.md) has the figures of `904c264c`. The earlier reports are in `first-visit` and `collapse.json`.

A frozen leader no longer made the port collapse, and in both runs a replica left a bad host by itself. In the long run's fourth minute, most seconds had a p99 of 35 to 60 ms in every class. Three things spoilt the rest:

- **A change of leader costs 7 s, even a planned one.** The ordinary p99 was over a second for five of them. So moving the lead to a better store can cost more than it gains.
- **The header has too little slack.** At 7.7 ms a handoff, a backlog drains at 30 calls a second. While the leader's host withheld 15 to 27% of its time, it did not drain at all.
- **A slow follower stalls the gateways that it feeds,** it seems. The stalls of 230 to 490 ms at seconds 71, 145 and 238 each came while a follower's host withheld over a fifth.

We had suspected checkpoints, which each store writes every 24 s, and garbage collection. Most checkpoints left no mark, and no pause of a replica reached 30 ms. The leader was writing a checkpoint in each of those three stalls, though, so that is not ruled out.
