# One stalled link must not stall every view

**Status: partly replaced.** The detour for late votes remains. Relays were deleted ([deleting-on-the-servers](deleting-on-the-servers.md)).

## The problem

In full `peak` across machines, all views stopped together for 200-650 ms several times a minute, with no election, no
slow fsync and no pause of a JVM. Probes showed replication rounds under 25 ms throughout, while some attempts waited
430-650 ms for their votes. A prepared attempt holds back its group's closed time, and nearly every view includes every
group. So a delay on any one of 150 connections (20 lanes to 6 leaders, and between the leaders) stalled everybody.

## Options

Each figure is from one run of 30-40 s, and the network's moods differ more between runs than we would like.

| Change, on top of the row above | Longest wait for votes | Ordinary classes' visible p99 |
|---|---|---|
| None | 620-657 ms | 461-528 ms |
| TCP resends after 10 ms between servers, not 200 (`TCP_RTO_MIN_US`) | 532 ms | 88-103 ms |
| Leaders relay a late part (`Spares`) | 532 ms | 165-172 ms |
| Leaders ask for a late vote by way of a third leader (`Detour`) | 153 ms | 147-163 ms |

**A wrong guess.** We blamed gateways that stall between sending two parts, and built the relay for that. The waits of
500 ms stayed, between particular pairs of leaders, and only the detour removed them. We kept the relay all the same: it is
what lets a commit finish when its gateway dies midway, without the 600 ms wait before a no. It costs sending each small
attempt whole to each participant; the log still holds only the group's own part.

What remains are stalls between one gateway and one client machine, which delay only those clients, and those who queue
behind their turns. Links to processes resend after 30 ms, and a lease goes by the least recent round trip, so that one
stall does not buy a long one.

Parking sooner would also free the views, but would show applications doubts on every hiccup.

`StalledLinkTest` holds both ways round.
