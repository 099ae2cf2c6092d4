# How fast does a busy replica give out copies?

**Status: current.** It replaces the fixed rate of [returning-servers](../host/returning-servers.md).

## The problem

[A reader of all shares stood still](../../bugs/a-reader-of-all-shares-stands-still.md) for 37 to 94 s when it changed gateways. A busy replica allowed 32 MB a second for all copies together, and reached half of that: it cut one chunk at a time, and began its pause only after the cut had come back from the objects' thread. A hub pulled two shares at a time, so two chunks in each round trip were a second limit. And a follower that stalled for 0.3 s sent all of a hub's copies to the leader for 10 s.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| A spare gateway that always holds the reader's shares | It would end the stall. But each such process would cost a second feed of all shares, 0.3 cores and 2 GB, all the time |
| Serve a returning process from the feed's tail, as a shortcut is, while the copies come | It ends the stall at no standing cost. It was too much in the rules for views just before a release, and [was built later](bridges.md) |
| A higher fixed rate | At 128 MB a second, the chunks of twenty hubs would queue ahead of the votes on a link of 1 Gbit/s |
| **A window of 1 MB for all of a replica's copies** | The next request acknowledges a chunk, so the rate follows the time and bandwidth that are left. A chunk lapses after 32 ms, which keeps the old rate as the least |

A crowded leader and a move keep the old rate. A hub pulls one more share at a time for each 32 that wait, up to eight, but [only while its chunks come quickly](../../bugs/many-hubs-never-end-their-copies.md).
The shares that most sessions wait for go first, or the other processes of a lost gateway would wait behind its reader of all shares.

## A narrow link

The window's lapse assumes 32 MB a second. With less, [many hubs never ended their copies](../../bugs/many-hubs-never-end-their-copies.md). `CopyLink` adds a bound that follows the link, and is at least 512 KB. These were tried in the simulation, with twenty hubs on links of 0.6 MB a second, which need 67 s for their forty copies.

| Version | What happened |
|---|---|
| Twice what has arrived in 250 ms. A chunk lapses after 2 s, or when a later one arrives | Chunks that share a link arrive together, so the bound doubled with each burst. Five copies had ended after 40 s |
| Each chunk is credited only with its part of those 250 ms | A short last chunk overtook the others, which then counted no longer, and lapses let ever more in. 22 had ended after 100 s |
| **Only a chunk that was four times as quick excuses others, the lapse is 8 s, and the oldest copy goes first** | All ended within 85 s |

Commits in that last run still took up to 5 s. We suspect the simulated link, which gives a connection one message in each turn however small that is, but did not show it. At 2 MB a second they took 0.2 s.

The narrow links may be those of a few hubs. So no hub counts for over half of the bound, and every 2 s a hub that has not been tried gets a chunk out of turn. Shares of one small message, and moves, do not wait.

## Measured

[`CopyTime.java`](fast-copies/CopyTime.java) has three fresh gateways in turn copy 400 shares, of about 165 MB in all, beside 3,000 commits a second. All eight processes shared two or three cores of a machine with a load of 250, without TLS. It is one run of each build, so the changes were not timed apart.

| | Seconds for all copies | The commits' p99 meanwhile, ms | Just before |
|---|---|---|---|
| Before | 11.4, 10.6, 9.1 | 127, 111, 286 | 70, 100, 29 |
| After | 6.1, 3.7, 4.2 | 117, 59, 69 | 151, 44, 67 |

Processor time was then the limit. With none spent and a round trip of 5 ms, `CopiesTest` gets over 150 MB a second. The port's 700 MB should take about 6 s on machines of their own, but that has not been measured.
