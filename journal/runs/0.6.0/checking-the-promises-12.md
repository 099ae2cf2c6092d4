# Checking the promises after the work on failures at full load

Somebody who wrote none of the changes checked `f74e2963`, `3dee0f08` and at last `1fd853e6`. **No record broke a promise of safety.** One symptom in a record led to [a bug in the order of writes](../../bugs/a-wait-for-a-thread-counts-as-a-slow-body.md), which is fixed.

## The method

It is that of [the last check](checking-the-promises-11.md), with the same judge and the same rows. That load had no hot key with turns, so we added one. Sixteen Java connections and one of TypeScript read and rewrote one entry. A quarter of the Java calls also rewrote an entry of another share, and one body in a hundred stalled for up to 60 ms.
In a further step, a share was deleted under four writers and created again (rows 46 and 47).

All servers and clients shared 4 to 12 cores of a machine whose load was 30 to 100. So the times are upper bounds.

## Faults

The leader was killed, frozen, cut off, drained and deprived of power. Then a follower was wiped, and all servers lost power. About 11,000 calls a second were offered.

| Build | Groups | Cores | Commits | A second, from one fault to the next | Failed calls, apart from the power cut of all |
|---|---|---|---|---|---|
| `f74e2963` | 1 | 4 | 1,170,164 | 3,300 and 7,400, then 10,800 to 11,600 | 276,652, nearly all in a backlog from before the first fault |
| `f74e2963` | 3 | 4 | 1,287,960 | 2,600 to 7,600 | 620,551. Compilers shared the cores, and it never caught up |
| `3dee0f08` | 1 | 12 | 1,160,319 | 11,200 to 12,100 | 31,755, in a backlog from before the first fault |
| `3dee0f08` | 3 | 12 | 1,220,191 | 11,300 to 11,400 | None |

In the two starved runs, 150,863 and 305,773 calls ended as `CONFLICT`. They applied nothing, but row 55 would have them refused. On `3dee0f08` a warm cluster on four cores got up to four times its load of 6,000 for 15 s. It committed 8,900 a second, refused the rest, aborted 167 calls as conflicts, and was normal 10 s later.

With three separate gateways and 3,000 calls a second, a gateway stuttered twice, was killed, frozen and cut off from all stores, and two gateways lost different paths at once. Followers were killed, frozen and cut off, and one's disk hung. Of 603,501 commits none was wrong, and the lease was never lost. Both stuttering gateways referred their processes away. One process had 64 calls refused, in a backlog from its start.

## The upgrade from 0.5.0

Clients of both releases wrote the hot key. Each run deleted shares in the mixed cluster, and in the end 0.6.0 restored 0.5.0's continuous backup, which equalled the final state. They ran at about 3,000 calls a second.

| Groups | Steps | Commits | Failed calls with the default deadline |
|---|---|---|---|
| 1 | One server at a time, one goes back, a killed and a frozen leader. After the switch: a kill, a cut, grow, move, merge | 626,920 | None |
| 3 | The same with kills in place of stops, a cut, a wiped disk and moves | 785,849 | None |
| 1 | Two more servers that are only gateways, upgraded first and last. After the switch: two cuts at once, a stutter | 563,312 | None |

## What the diffs suggested

| We tried | Result |
|---|---|
| Uploads under TLS into a socket of 4 KB that stalls | All 962 calls had their bytes whole. No thread outlived `close` |
| A gateway without room: 24 connections with values of up to 900 KB, while two stores pause | It refused 1,103 copies, which ended 208 calls. Each of 4,824 calls was applied once or, as told, not at all |
| Four overlapping writes of each entry, through such pauses | 15,000 entries ended as their last call's |
| TypeScript's lists, against an array and against the leader | 177 orders inside bodies and 123 previews agreed, with up to 300 changes at one place |
| 1,160 opens in TypeScript that cross closes and deletions | No share was left open |
| `revoke` while a gateway's relay, another store or the gateway itself is frozen | Nothing committed after it had returned |

The new folds of the client and of the hub, and the memory of key types, were only read, and run under the load above.

## The last run

After the last fixes, `1fd853e6` went through the same faults and the first two upgrades, on 10 to 12 cores. **No record broke a promise of safety.**

| Run | Groups | Commits | A second, from one fault to the next | Failed calls with the default deadline, apart from the power cut of all |
|---|---|---|---|---|
| Faults | 1 | 1,259,894 | 7,100, then 10,700 to 11,800 | 133,534 at the first fault, 49 at the second, then none |
| Faults | 3 | 1,480,383 | 9,600, then 11,200 to 12,900 | 47,751 at the first, 281 at the second, then none |
| Upgrade | 1 | 567,997 | About 3,200 | None |
| Upgrade | 3 | 548,712 | About 3,100 | None |

In both runs with faults, the cold cluster had a backlog of 7 to 9 s before the first one. So they do not show that a killed leader fails no call at this load. Only the run of `3dee0f08` with three groups does. After all had lost power, nothing committed for 11.5 and 9.6 s.

## What is left

- **Where all share few cores, a cold cluster takes up a full load later than it did.** Each run below started on six cores, and reached 11,500 calls a second after 10 s. The table has the median call just before the 35th second, in ms, for nine pairs.

  | `05b0e515` | 10 | 6 | 33 | 52 | 6 | 9 | 9 | 8 | 9 |
  |---|---|---|---|---|---|---|---|---|---|
  | `3dee0f08` | 2,416 | 3,033 | 17 | 15 | 733 | 23 | 234 | 1,412 | 173 |

  In the last three, each follower's compilers took 13 to 16 s of processor time in the first 25 s, against 8 or 9 s. That is probably their practice for leading, but we did not turn it off to see.
- A Java process counts first runs that are under way as a queue, once it has over 1,024. So that many bodies of over 7 s could get quick calls refused. We did not try it.
