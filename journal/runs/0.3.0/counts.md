# Is 0.3.0 smaller than 0.2.0?

**No.** It has fewer mechanisms, far fewer fixed numbers and more invariants, but a good deal more code. The aim was half the mechanisms, and four fifths are left.

## The counts

[counts.py](counts.py) counts both commits in the same way. With `--list ROW` it prints what it has counted.

    journal/runs/0.3.0/counts.py 1817023 HEAD

| | `1817023d` | `c011fb1b` |
|---|---|---|
| Tunables: numbers in the parts' records | 25 | 63 |
| Named numeric constants | 564 | 461 |
| ... that are fixed times | 182 | 53 |
| ... that count ticks or election timeouts | 22 | 48 |
| Named numeric constants in TypeScript | 55 | 66 |
| Invariants | 29 | 48 |
| Terms in the glossary | 0 | 44 |
| Class names that are used twice or more | 21 | 17 |
| Files of the Java library and the server | 525 | 572 |
| ... their lines | 46,324 | 58,673 |
| ... without comments, imports and blank lines | 31,409 | 39,820 |
| ... lines in the packages named `safety` | 0 | 2,112 |
| ... lines of the gateway | 6,599 | 8,513 |
| ... lines of the store | 5,848 | 7,793 |
| ... lines of replication | 5,488 | 6,282 |
| ... lines of the client's API, mapping and collections | 4,151 | 6,069 |
| ... lines of the client's transactions | 3,309 | 3,554 |
| ... lines of the median file | 70 | 78 |
| ... lines of the longest file | 342 | 502 |
| Lines of the TypeScript client | 4,418 | 7,458 |
| Lines of the command, launcher, test kit and integrations | 3,550 | 4,592 |

"The Java library and the server" are `core`, `client/java` and `server` without the launcher. Tests and tools are in no row. For 0.2.0 the script comes close to an earlier count by a reviewer: 562 constants, 29 invariants and 525 classes.

- **Tunables rose**, because 0.2.0 kept most of its tuning in constants. The fixed times are the fairer measure. Times are told by their names, and a number that is written into a formula is not counted at all.
- **Constants that count ticks rose** for the same reason. They were fixed times, and now follow a tunable ([tunables](../../decisions/build/tunables.md)).
- **Terms.** Version 0.2.0 had no glossary, and its reviewer counted about 110 terms of its own by hand. So these two numbers are not counted alike: the code still has words that the glossary lacks, such as *rest*, *referral* and *escrow*.
- **Invariants** are calls of `invariant`. They are still few beside TigerBeetle's or Accord's hundreds.
- **Class names that are used twice** are mostly the two ends of one thing, such as `Session` and `Turn`.

## Mechanisms

These are counted by hand. A mechanism is a policy with state of its own that only makes the system faster, fairer or steadier. The rows of the first table are the reviewer's 33.

| In 0.2.0 | Then | Now | What became of them |
|---|---|---|---|
| Races, owed ranks, narrow first turns, the client's hand-made tables, rouse, polling, relays, the porter, waves, prefetch | 10 | 0 | Deleted, [on the servers](../../decisions/store/deleting-on-the-servers.md) and [in the client](../../decisions/client/deleting-in-the-client.md) |
| Window, backlog, lobbies, slow spells, the gateway's backstop | 5 | 2 | [One limit, and one rule for refusing](../../decisions/client/admission.md) |
| Scouts, notice, referrals | 3 | 2 | The route chooser, and [gateway affinity](../../decisions/gateway/gateway-affinity.md) |
| Turns, kept places, lines, shortcuts | 4 | 4 | Kept. Shortcuts were redesigned |
| Lag, headroom, pledges, overtaking | 4 | 4 | Kept. The first two share a class, and pledges are now a safety rule |
| Detours of votes, bypasses, spare connections | 3 | 3 | Kept. Bypasses are part of `Paths` |
| Fewer packets, rehearsal, warm-up, paced catch-up | 4 | 4 | Kept |
| **Together** | **33** | **19** | |

| New | What needed it |
|---|---|
| Holding calls back while the view stands still | The pile of work after an outage ([admission](../../decisions/client/admission.md)) |
| The send window, with net changes on a slow link | Processes on slow links ([slow-links](../../decisions/gateway/slow-links.md)) |
| Rests from slow turns | One slow holder of a hot key ([slow-holders](../../decisions/store/slow-holders.md)) |
| Filtered feeds | A gateway's work grew with the whole cluster's ([filtered-feeds](../../decisions/gateway/filtered-feeds.md)) |
| Taking the lead from a slow server | One slow leader delayed nearly every view ([slow-leaders](../../decisions/host/slow-leaders.md)) |
| Setting a lost group's shares aside | One lost group stopped every view that touched it ([lost-group](../../decisions/client/lost-group.md)) |
| Budgets for memory and for an attempt's effort | One client could stop a server ([hostile-clients](../../decisions/store/hostile-clients.md)) |
| Balancing by load | Groups and stores that were even in number, but not in traffic |

That makes **27**. Moving and deleting shares are features, and are not counted.

## Why the code grew

The deletions and the safety core left the lines where they were: 46,400 at `a71663a`. All the growth came afterwards, from the eight new mechanisms and from features.

- **The gateway** gained affinity, flow control, filters, shares that are set aside, and its part in moving a share.
- **The store** gained leases and rests, the bounds on effort, and moving and deleting shares.
- **Placement** gained the balancer.
- **The client's mapping** gained sealed types, more kinds of keys, Kotlin, and keeping the fields that a program does not know.
- **Replication** now uses the Raft library through its public API, and handles damaged logs.
- **The TypeScript client** gained shortcuts, the route chooser, indexes and most of what was added to Java.

Merging seldom saved lines. The client's transactions have about as many as before, though their mechanisms for overload were merged.
