# Checking the promises for 0.6.0, under load and through its upgrade

Somebody who wrote none of the changes checked `ca85eafc`, `b08f66e2` and `e255ad15`. **No record broke a promise of safety.** One process with a deep backlog still commits almost nothing, which breaks row 55.

## The method

Two Java processes offered hot updates, rewrites, swaps, guarded updates and moves over five shares, under a unique index, without waiting for answers. A third fetched, looked up, read ranges and followed the feed. A fourth used TypeScript. Each wrote down what it sent and got.
A judge that shares no code with Hawser replayed the record. It covers rows 1 to 4, 8 to 10, 13, 15 to 18, 20, 21, 23, 25, 28 to 30, 32, 34, 36, 42, 66 to 69 and 71. One process also held a lease of 3 s, and never lost it.
Three servers and all clients shared four or eight cores of a machine whose load was 50 to 175. So the times are upper bounds, and compare with nothing.

## Faults

The leader was killed, frozen, cut off, drained and deprived of power. Then all servers lost power.

| Groups | Also | Commits | A second, from one fault to the next | Failed calls, apart from the power cut of all |
|---|---|---|---|---|
| 1 | A follower is wiped | 1,191,185 | 11,100 to 11,700 | 21, after the kill |
| 3 | A share moves | 1,347,656 | 9,200 to 13,200 | 88,432, after the kill |
| 3 | A follower is wiped | 1,182,855 | 11,100 to 11,600 | None |

After all had lost power, nothing committed for 15, 12 and 10 s.

**The 88,432 calls** were nearly all one process's. It had fallen behind while its code was cold, before any fault, and stayed behind for about a minute. Most of its calls ended as `CONFLICT` or `OVERLOADED`, while the other process had a median of some tens of milliseconds.

We suspected the new [order of writes](../../decisions/client/order-of-writes.md), and tried it alone. One process rewrote one to five of 18,000 entries at a steady rate, and then started 12 s of calls at once.

| Calls a second | Client | Seconds until the backlog had gone | Share of all calls that committed |
|---|---|---|---|
| 4,000, with a rival | 0.5.0 | 4 | 61% |
| 4,000, with a rival | 0.6.0 | 15, and eleven of them had under 600 commits | 58% |
| 3,000 | 0.5.0 | 12 and 9 | 90% and 87% |
| 3,000 | 0.6.0 | 11 and 10 | 65% and 100% |

Both clients nearly stop, and the runs differ too much to say whether the order makes it worse. That needs a quiet machine. Both worked off a backlog of 4 s without a failure.

## The upgrade from 0.5.0

The servers were the built 0.5.0 (`e442b918`), with clients of both releases, two indexes, a consumer, a lease, and 0.5.0's continuous backup. In the end 0.6.0 restored that backup, and each time it equalled the final state.

| Groups | Steps | Commits | Failed calls |
|---|---|---|---|
| 1 | One server at a time, one goes back, a killed and a frozen leader. After the switch: grow, merge, add and remove a server | 673,493 | None |
| 3 | The same with kills in place of stops, a cut, a wiped disk and a move. After the switch: move, merge, grow, recover | 674,800 | 12,300 refusals for overload at the first step, where the median was 1.4 s before it. Otherwise only during the recovery |
| 2 | New Java and TypeScript clients use old servers. Those all lose power, and start on 0.6.0 | 181,026 | During the outage, and refusals for overload after it |

These ran at 2,400 to 3,600 writes a second.

## Older folders

These used real builds of 0.3.0 and 0.4.0, with two groups, whose servers were killed.

- Under TLS, two servers had 0.5.0 and the last leapt from 0.4.0 to 0.6.0. It exited with 78 and the advice, and no byte of its folder changed. With an empty folder it left only a lock and an empty log. Following the advice worked.
- All servers of 0.3.0 started on 0.6.0 with all data.
- With one server of 0.4.0 dead, the others waited, as after any cold start. They bore a second kill, and served all data once the third had come.
- With one folder wiped the groups stayed stopped. `recover` of 0.6.0 lost nothing of the folders of either release.

Formats 6, 7 and 9 were not tried on real servers.

## The generated codecs

The readers of 0.5.0 and 0.6.0 were given the same mutated bytes, for every kind in all nine families. Of the two families that logs store, they accepted 272,774 commands alike, and wrote them back to the same bytes. No command that 0.5.0 read was refused. One kind, the directory's first, was never hit.
Among the messages, the new reader refuses the three kinds that only 0.4.0 sent, and takes new kinds and optional fields. `ToGateway.read` now always makes the checks that the gateway used to ask for. We found no limit that was lost.

## The leader

No fetch of 910 was torn in 13 changes of leader. All 756 commits that were meant to fill batches were applied in both groups. A first try had too little processor time to tell. `status` names the object on which transactions lose, also if they read ten other keys first.
