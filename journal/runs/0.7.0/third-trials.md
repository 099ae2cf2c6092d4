# Trials at the limits, and of the fixes that they led to

Three testers tried `66b4e98b2`, and seven more tried the fixes after it. All ran the real programs as separate processes, on one machine whose load was mostly 50 to 170. So they could seldom judge whether a fault fails calls. [The full port](faults-at-full-size.md) ran beside them.

| Part | Code | Finds | Of those, from the new fixes |
|---|---|---|---|
| The servers' core | `66b4e98b2` | 2 | |
| The clients | `66b4e98b2` | 7 | |
| The operator's tools | `66b4e98b2` | 5 | |
| Imports and keys | the fixes | 6 | 3 |
| Memory, paths and overload | the fixes | 2 | 1 |
| Calls | the fixes | 3 | 1 |
| Values and HTTP | the fixes | 4 | 0 |
| Bridges and blind writes | the fixes | 0 | 0 |
| Imports again | the second fixes | 2 | 2 |
| Chains and decimals again | the second fixes | 1 | 1 in part |

## What held

- **The core:** 14 records with 923,000 commits under 154 rounds of faults and controls, with five replicas in zones, up to 12 gateways, full heaps and commits of up to 20 MB. The sockets showed that Java and TypeScript used shortcuts. Rows 5, 31, 33, 37, 45, 49 and 64 held, and 59 and 61 to 63 in spot checks. Another 255,000 commits held on the fixes.
- **Chains:** about 410,000 commits before the fixes, and 52,000 with guards, leases and lists after them, kept their order.
- **Bridges:** 93,582 views through 71 lost gateways matched 87,953 commits.
- **Upgrades:** two secured ones from 0.6.0 with six rollbacks failed no call, on `66b4e98b2`. Nor did a light one to the last fixes, or one from 0.5.0 by way of 0.6.0 to the fixes.

## Leads

- If a share is deleted while a gateway still lacks its copy, `DeletionNotices` gives up its last commits, though a bridge may hold them. Views stood for 3 to 6 s when shares moved during the copy, and for up to 19 s on a gateway that was short of memory.
- In a collection of mixed numbers, a share that is partly open goes by its own first entry, and not by the collection's.
- A stalled leader hands over to a server that is still resting.
- A call on one share whose key another process rewrites each second lost 413 of 600 overlapping calls, on seven loaded cores.
- In TypeScript, nested records of equal shape may still lend their stored types across the members of a union.
- An import of only new shares that is killed amid its last notes is refused by `discard` as committed, but lapses.
- A closed share's unique value may still give `DUPLICATE` over a shortcut, or to another import.
- The token with which a gateway settles imports is random and secret, but is not tied to its inner connection.
- A backup of 36,000 shares on a heap of 256 MB that was nearly full copied 85 shares a second, against 5,000 with room.
- One chain of 140 writes failed at its deadline amid moves and a frozen gateway. One `snapshotAt` took 12.8 s during a power cut.
- With a load of 130 to 200, `CrowdsTest.readersOfALongListOverHttp` once got no answer but 429 and 503, and the console's `secured.test.ts` once never got its port. That test waits in silence if the port fails to start.
