# What a change of leader costs

**Status: current.** It follows [shadow-leaders](shadow-leaders.md). The changes are in [handing-over](handing-over.md#the-lead-goes-first) and [quickest-host](quickest-host.md).

## The question

After a frozen leader, a successor had made 13, 29, 33, 36, 37, 47 and 45 thousand commits of the 58 offered, and a planned change had cost two seconds' worth. We suspected cold code, tables that grow, and heat and leases that are learned anew.

## The protocol costs little

[probe.patch](what-a-change-of-leader-costs/probe.patch) counts what every process does in each tenth of a second. These are single runs on five cores of a busy machine, with TLS and 7,000 to 40,000 commits a second.

| From the order to hand over, ms | |
|---|---|
| The successor has won | 4 to 7 |
| It leads | 7 to 15 |
| The last lane knows, and has sent its attempts again | 20 to 58 |

A frozen leader's successor leads after 400 to 450 ms. In [a simulated port](what-a-change-of-leader-costs/FrozenPort.java), where computing is free, the ordinary backlog is gone 0.1 s after that, the entries' after 0.2 s and the header's after 0.5 s. So no window, lease or timer holds the recovery up by itself.

## Cold code costs little, once the shadow has played

| In a successor's first three seconds | Interpreted, or from the quick compiler | Units thrown away |
|---|---|---|
| Its group's thread | 5 to 13% | 28 to 41 in the process |
| Its lane, which has never served a turn | 20 to 30% | |
| A gateway's lane | 0 to 13% | 7 to 18 |

A header that is asked for 45 times a second was found hot again after 0.8 s. By the rule that takes an eighth of a second at the port's rate, and no time behind a backlog. We built no inheritance of heat or leases.

## The machine decides

This is one run of full `peak` on 43 machines, with a frozen leader. Its entries were queueing and its header failing before that.

| | Its objects' thread before, cores | Withheld, cores | Its group's thread, µs a commit | Thousands of ordinary commits by the second |
|---|---|---|---|---|
| The frozen leader | 0.27 | 0.0 | 9 | 58 |
| The election's winner | 0.43 | 1.3 to 2.0 | 27 in its second second, then 14 | 19, 20, 40, 48, 47, 45, 37, 29, 39 |
| The other follower, after a hand-over | 0.38 | 0.3 to 0.5 | 28 in its first second, then 13 and 10 | 23, 54, 76, 71 |

So the long dip was a slow machine at its limit, which had nothing to make up a backlog with. Only the first second or two are the change's own. In them the best compiler takes 0.7 cores on the successor, and up to 0.9 on the median driver.

## After the changes

These are single runs of full `peak` on 43 machines, with the other changes to speed of this release too, and on other hosts. So they do not show any change's gain by itself.

| | Thousands of ordinary commits by the second, of 58 | The header's, of 100 | Longest stall | Failed calls |
|---|---|---|---|---|
| A frozen leader | 26, 72, 75, 57 | 17, 66, 89, 96, 120 | 0.77 s | 0 |
| A rolling restart, its worst two moments | 53, 62, 57, and 55, 59, 58 | 62, 78, 80, 91, and 47, 57, 73, 81 | 0.69 s | 0 |
| Two forced hand-overs and a frozen leader, while all stores lost a fifth or more | 42, 71, and 50, 26, 72, and 38, 77 | Under 70 for half a minute | 1.9 s | 3,237 |

So a successor now exceeds the offered rate in its second second. **The header still falls behind by seconds, and a planned change still stalls some view for over 0.15 s.**
The forced hand-overs went to slower machines, which passed the lead on at once, and the second time twice over. A leader that stops chooses the better follower by itself, and the rolling restart had no such bounce.

## What is left

- **A successor's first second costs two to three times as much for each commit,** when it begins behind a backlog. We have no profile of that on real machines. One cause is mended, and the losers' second tries and turns are another.
- After a frozen leader, one follower feeds all gateways and is on every commit's way.
- A hand-over ends each shortcut that is carrying a turn. With a long queue that was most of them, and their handshakes and tokens took 0.7 core-seconds on the old leader.
- A leader that wakes shakes hands with every hot writer that has dialled it meanwhile, refuses them as it has yet to learn which tokens are revoked, and shakes hands again. That is about a core-second on a server that leads nothing.
- A busy leader sends a returning follower all that it has missed at once. That second made 29 thousand commits above, but the host was at its worst then too.
- A restart of all stores still takes [about 12 s](../store/parallel-restart.md). We did not work on it.

Three runs on a quiet machine, which were to show the changes together, met our time limit and left nothing.
