# The hot share's other keys

**Status: current.** It goes on from [one-log-turns](../store/one-log-turns.md).

## The problem

An edit of the schedule reads three of 256 entries and writes one, 1,900 times a second. On 46 machines it took 1.57 attempts, and its p99 was 293 ms. A turn went through a follower and a gateway, and held its keys for 15 ms, or 89 at p99.

Each entry's neighbourhood is written 22 times a second. So it is taken for a third of the time with turns of 15 ms, and for 80% with those of 37 ms that worse hosts gave. Each waiting ticket then holds off first attempts, which become tickets too.
In that run nearly every edit took a turn, and the hot classes, 3% of the calls, took over a third of the leader's thread. Its profile had no peak: a turn makes some 75 look-ups in tables that the ordinary commits have pushed out of the cache.

## Options

[HotBerth.java](entries-by-shortcut/HotBerth.java) simulates the hot berth with 120 writers, six gateways and hops of 0.9 to 1.8 ms. It counts hops and packets, but no work. With stalls, a third of the writers stop for a fifth of the time, and the other writers and the gateways now and then.
Each figure is of one seed. The first three rows are in [variants.patch](entries-by-shortcut/variants.patch), and the last two had another sequence of stalls.

| | Calm: mean; p99; attempts | With stalls | The leader's packets a second, to servers; to processes | Tickets a second, calm; with stalls |
|---|---|---|---|---|
| By the gateway, as before | 13.2; 28.5; 1.38 | 24.6; 133; 1.50 | 2,800; 410 | |
| Losers take their turns by the shortcut | 15.8; 28.8; 1.41 | 24.9; 104; 1.48 | 2,280; 2,000 | |
| **Likely losers send their first attempts that way too** | 9.2; 19.0; 1.34 | 12.9; 82; 1.39 | 1,930; 3,220 | |
| The same again | 9.2; 19.1; 1.34 | 13.1; 77; 1.40 | 1,910; 3,140 | 739; 861 |
| **And a first loser gets a fresh view, but no ticket** | 9.3; 22.8; 1.36 | 13.2; 78; 1.43 | 1,900; 3,040 | 168; 262 |

The header has 100 of those tickets. We had expected the second row to be the cure, as the last page said. But a loser then asks for its turn two hops later than if the request had gone with its attempt.

## What we chose

- **A process that has a shortcut for a key of the share, with all its shares on it, sends its likely losers that way,** and takes its other turns there too. With several groups it does not, as each grant would wait for the others.
- **The leader gives a quick first loser no ticket,** unless its key is hot or somebody queues for its keys. It only names the time of the last write, as a grant does. A rerun that loses again queues as before, so such a call may need a third run.

## What it costs, and what is left

The lane on the leader's server sends about 2,800 more packets a second, and the followers and gateways fewer.

A turn costs the leader as much as it did. There are fewer while the queues are short, but in a backlog every edit still takes one. With stalls five times as frequent, the entries' p99 was over 500 ms with and without the last change, and the header fell seconds behind.
The next step would be one table for all stages of a ticket, in which a ticket keeps references to its keys' queues.
