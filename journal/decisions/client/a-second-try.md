# A second try, and then the shortcut

**Status: current.** It replaces [entries-by-shortcut](entries-by-shortcut.md). The entries [no longer use the shortcut](../store/a-turn-that-has-waited.md), and have no second try while they queue.

## The problem

On 46 machines the hot classes, 3% of the calls, took a quarter of the leader's thread. Every edit of the schedule asked for its turn along with its attempt, so none could go in a bundle. The leader decoded each, and gave a loser either a fresh view or a ticket. An ordinary loser always took a ticket, which costs as much as ten commits.

An entry's neighbourhood is written 22 times a second. Call the time from a snapshot until the attempt is decided a *window*. An attempt loses with a chance of 1 − e^(−22 × window), and two commits in one neighbourhood are a window apart with turns too. So only a shorter window shortens the tail. It has five hops and an fsync by a gateway, and four by the leader's shortcut, with no gathering and no gateway's queue.

## Options

[HotBerth.java](a-second-try/HotBerth.java) simulates 120 writers, six gateways and hops of 0.9 to 1.8 ms. Drivers and gateways await a core for a third of the time, 2 ms at a stretch. With stalls, they also stop for 5 to 45 ms: a third of the drivers for half of the time, and the gateways for a fifth. Each figure is of one seed, and [variants.patch](a-second-try/variants.patch) has the switches.

| | Mean; p99 in ms; attempts | With stalls | Entries' requests for turns, a second | The leader's packets to servers; to processes |
|---|---|---|---|---|
| As before | 18.6; 55; 1.49 | 42.6; 168; 1.71 | 190, and those that came with attempts | 2,605; 394 |
| Every loser asks its gateway | 25.0; 54; 1.49 | 54.4; 184; 1.73 | 910 | 2,949; 400 |
| One try on the view that comes with the denial, then the gateway | 22.7; 60; 1.59 | 50.3; 190; 1.86 | 270 | 2,489; 390 |
| Four such tries within 40 ms | 21.3; 58; 1.60 | 47.6; 179; 1.86 | 10 | 2,240; 386 |
| The same, and all turns are raced early, with no rests | 21.3; 59; 1.60 | 47.3; 182; 1.88 | 10 | 2,241; 400 |
| Every loser asks by the shortcut | 19.9; 38; 1.45 | 37.6; 127; 1.63 | 850 | 2,233; 2,083 |
| **One try, and then the shortcut** | 21.0; 48; 1.57 | 40.1; 133; 1.78 | 240 | 2,249; 873 |
| Two tries, and then the shortcut | 21.1; 53; 1.59 | 40.4; 135; 1.80 | 60 | 2,242; 513 |

## What we chose

- **A denial for a conflict follows a frame with all that the hub has.** The vote came behind the winner's entry, so that frame holds it.
- **A quick loser whose view has moved runs again, once.** The client decides that alone. So the leader's and the gateway's two rules for waiving a turn are gone, as is the clients' count of losses. First attempts go in bundles again.
- **A second loser takes its turn by the shortcut,** if its share has one. Sending every loser that way has the shortest tail, but four times the tickets, and the leader's machine is the port's limit.
- **A no goes ahead with its batch,** as a yes does. With four tries that took the p99 from 47 to 40 ms, on hosts without waits.
- **A rerun is not gathered.** That took the same p99 from 49 to 40.

It costs an edit 2.4 ms on average, as its first attempt is gathered with the others. A process that has not heard of a hot key wastes two attempts on it, and not one.

## After an election

A hot writer learned of the new leader only from its next turn, which went by its gateway. In [Failing.java](a-second-try/Failing.java) a quarter of the header's turns still went that way 3 s after a failover, and the port's writers come four times as seldom. A shortcut's gateway now names the new leader (`NewLeader`), and the process has a shortcut to it already.

## A wrong measurement

**The simulation holds a message to a paused process back for 40 ms, however short the pause.** Pauses of 2 ms thus collapsed the berth, and we first took that for a fault in turns. The earlier pages' stalls were all longer than they say, so their verdict on rests was too harsh: with [true pauses](a-second-try/short-pauses.patch), switching rests off changes next to nothing. On real machines the harm came from [the leases](../store/a-stall-buys-no-lease.md).

## On 46 machines

Turns and lone attempts fell from a quarter of the leader's thread to about a tenth. An edit took 1.58 to 1.70 attempts, and 12 to 19% of them took a turn.

The way of those turns was switched every 8 s in one run. These are the medians of seven phases each, in ms.

| | By the gateway | By the shortcut |
|---|---|---|
| From the request until the call ends, p50; p90 | 19.8; 53 | 11.8; 29 |
| A whole edit, p90; p99 | 41; 123 | 37; 111 |
| The header's handoff, p50; mean | 4.8; 7.0 | 4.8; 6.8 |

**The p99 still misses 100 ms.** In the slowest calls, most of the time went to the two attempts that go by a gateway, and those are as slow as any ordinary call.

### Entries that only shortcuts need

A store's hub copied every entry of its group to a share's tail, which was 18 to 33% of its lane, and kept ten seconds of them. It now keeps the last steps of the feed as they came, 24 MB at most, and links each entry to its share's last one (`RecentSteps`). A shortcut's frame follows those links. **What that gains has not been measured.** A process whose view is older than those steps takes its turn by its gateway.
