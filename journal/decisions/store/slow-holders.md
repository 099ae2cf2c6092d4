# Slow holders: a turn must not be a lock

**Status: current.**

[Turns](turns.md) gave each writer of a hot object one turn a round, however long that took, and a holder chose its own lease, up to 10 s. On 0.2.0 a body that slept
stopped the other writers for 6 s, and 6% of slow or distant writers cut the object's rate to under a quarter. Two more faults had the same effect: a lost ticket, and claims that were too wide.

## Sharing the time

Only the last of these was built. The others were set aside on paper.

| Option | Why not |
|---|---|
| Equal time for each writer | One of 400 writers with a turn of 200 ms would wait 80 s. |
| A later rank after a slow turn | The right penalty depends on how many slow writers there are, which only the leader knows, and all groups must agree on a rank. |
| Slow means a lease over a fixed time | In a cluster whose writers are all far away, everybody is slow and nobody is protected. |
| A key rests from slow turns after one has kept a quicker ticket waiting | Chosen. Ranks are untouched, so the argument against deadlock stands, and a usual turn pays one comparison. |

A slow turn in several groups must not hold keys in one while it waits out a rest in another. So the leader tells the gateway, which withdraws it from the other groups and queues there again once it has been granted.

In `SlowHolderTest`, 47 near writers share an object with 3 distant ones. These are commits a second of the near ones, in virtual time. Alone they make about 330.

| The distant writers' round trip | No rest | Rest of 1.5 turns | Rest of 2 turns | Their longest wait then |
|---|---|---|---|---|
| 20 ms | over half | 234 | 234 | 0.3 s |
| 100 ms | 135 | 202 | 223 | 1.0 s |
| 300 ms | 77 | 211 | 232 | 2.7 s |
| 100 ms, writing in two groups | 116 | 164 | 188 | 1.0 s |

I first chose 1.5, which should leave the quick 60%. The last row missed half. A trace showed that after a commit in two groups the key stood for another 30 ms, since the decision is logged only when the
leader's lagging stamp has reached its time. That is part of what a slow turn costs, but not of the time that it is held, so the rest became twice the turn.

The price is paid by the slow: a round of them takes three times all their turns together. With 24 writers 200 ms away among 400, the others kept 226 of 329 commits a second, and 76 without rests.
Each of the 24 committed once or twice in 20 s, where it had three or four times.

These are from three real servers on one busy machine, with 47 quick writers and 3 whose bodies sleep. Each is one run of 6 s, and 0.2.0 ran at the same time.

| The quick writers | 0.2.0 | Now |
|---|---|---|
| Commits a second when nobody sleeps, before and after the other runs | 880 and 1,048 | 627 and 807 |
| beside bodies of 50 ms | 349 | 666 |
| beside bodies of 200 ms | 177 | 837 |
| Longest wait beside one body of 2 s and then 4 s | 4,055 ms | 1,074 ms |

The machine's load moved more than the rests cost, as the last column shows. I did not look into the first row, which compares all the changes since 0.2.0, the end of [polling](polling.md) among them. One run of `storm` made 1,040 commits a second, with a Jain's index of 1.000.

### Writers in between

The audit later saw healthy writers wait 5 to 10 s for a hot key, and some run out of time, while one process had a slow link. There were two causes, and each now has a story in `SlowHolderTest`.

- A rest put off every ticket that asked for three times the shortest lease. So a writer that needed a few round trips queued with those that took a second, and waited out all their rests. On a busy machine any lease is now and then that long.
  A rest now lets a ticket through that asks for under a third of the slow turn. The price is that quick writers beside two kinds of slow ones are sure of four ninths of the time, and not of two thirds.
- In Java, a slow call that was put off kept its process's line for the key, so the quick calls of that process waited behind it. It now holds no line. The TypeScript client does the same.

## Long transactions

To take a turn before the body has run, the client must know what to claim. Claiming each key as the body first reads it would restart the body for each one. A list of objects would need a public type for every
kind of collection and key. An outline is an ordinary body, so it needs neither.

`hasLost` marks the run, which is then never sent. A body that returned half way could otherwise commit half its work if the answer were ever wrong. A body that always stops early is never timed in full, so its lease
is found by doubling: one of 20 steps stopped after 1, 4 and 18 of them, and then committed.

A long turn used to hold off only younger attempts, as every turn does. The TypeScript test of it once saw the body run twice. In 550 tries with short bodies that never happened again, but it did in 6 of 16 once the
long attempt was delayed by 30 ms on its way. A rival with an older rank can go ahead without a turn, because its lease has run out or because the gateway has ended the turns of its silent process. A granted long turn
now holds off such attempts too, and all 16 ran once. A long turn in several groups still yields to an older *ticket*, since a leader cannot tell whether that turn is waiting for the ticket in another group.

## One keeper for each lease

The gateway used to run a timer beside the leader's. Now the leader alone ends a turn in one group, and says so. It keeps the ticket until the gateway has heard, or a repeat of the request would win a second lease.
The gateway's timer was the shorter of the two by about one usual turn, so a stalled holder now costs that much more. In exchange, one slow turn no longer lengthens everybody's next leases, as it could by 25 ms.

A younger holder in one group is no longer put out by an older ticket. It waits for nobody, so it cannot be part of a deadlock, and a distant writer's ticket is always older than its arrival.

## The lost ticket

An attempt that one group had denied could still wait in another. When that admitted it at last, it ended the id's turn, which by then was the rerun's. The queue stood until the gateway repeated the request.
An attempt now ends only the turn that it found on arrival. In `TurnsAcrossGroupsTest` the longest wait was 358 ms, and is now under 150.

## Wide turns

Over 512 claims were joined into one range for each share. They are now sent as they are, up to 16,384, and twice as many after each lost turn. Joining only neighbours with no object between them would still hold off inserts.

On the same real servers, a body of 400 ms read every other key of a map, and another process wrote keys in between, 100 times a second. This is that writer's p99.

| Keys read | 0.2.0 | Now |
|---|---|---|
| 2,000 | 404 ms | 8 ms |
| 16,000 | 412 ms | 20 ms |
| 100,000 | 534 ms | 68, 104 and 66 ms |

**The last row misses the target of 50 ms.** No other key is claimed there, but the leader does nothing else while it goes through the claims and the attempt. Without a rival, and so without turns, the p99 was 35 and 22 ms.
