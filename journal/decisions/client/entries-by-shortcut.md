# The hot share's other keys

**Status: replaced** by [a-second-try](a-second-try.md). It goes on from [one-log-turns](../store/one-log-turns.md).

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
| Likely losers send their first attempts that way too | 9.2; 19.0; 1.34 | 12.9; 82; 1.39 | 1,930; 3,220 | |
| The same again | 9.2; 19.1; 1.34 | 13.1; 77; 1.40 | 1,910; 3,140 | 739; 861 |
| **And a first loser gets a fresh view, but no ticket** | 9.3; 22.8; 1.36 | 13.2; 78; 1.43 | 1,900; 3,040 | 168; 262 |

The header has 100 of those tickets. We had expected the second row to be the cure, as the last page said. But a loser then asks for its turn two hops later than if the request had gone with its attempt.

## What we chose

- **The entries stay with their gateways.** We built the third row for both clients ([likely-losers.patch](entries-by-shortcut/likely-losers.patch)). On one machine with cores to spare it won: 9.3 ms for 12.4, and a p99 of 22 for 32.
  On 46 machines it lost. The lane on the leader's server ran for 44% of the time and waited for a core for 26%, where it had run for 16 to 22%. Switched every 16 s, the entries took 320 ms with it and 186 without, and the header's handoff 22.2 for 17.2.
  Those hosts were very bad, but the leader's machine is the limit on better ones too. The simulation counts no work, and so misled us.
- **The leader gives a quick first loser no ticket,** unless its key is hot or somebody queues for its keys. It only names the time of the last write, as a grant does. A rerun that loses again queues as before, so such a call may need a third run.

## What it costs, and what is left

Through the gateways and with stalls, going without a ticket left the entries at a mean of 24.9 ms, and a p99 of 125 for 129. It was not switched on the 46 machines. There the queues never emptied, and most edits still took a ticket.

A turn costs the leader as much as it did. There are fewer while the queues are short, but in a backlog every edit still takes one. With stalls five times as frequent, the entries' p99 was over 500 ms with and without the last change, and the header fell seconds behind.

**Rests make such a backlog worse.** A process that stalls loses its turn, doubles its lease, and then passes for a slow writer, whose keys rest. With stalls of up to 120 ms, the entries' p99 by the shortcut was 1,248 ms, and 389 with rests switched off. Racing all turns as well gave 365, and took the header's from 3,741 to 626. Each is one seed.
Rests are what protects quick writers from slow ones, so the cure is to judge a ticket by what its body and its way need, and not by a lease that losses have doubled. That is not built.

Another step would be one table for all stages of a ticket, in which a ticket keeps references to its keys' queues.
