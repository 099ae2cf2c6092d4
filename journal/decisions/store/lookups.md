# Lookups

**Status: current.**

## The problem

A process got a whole share or nothing. In a trial with 2 million containers, a console that wanted the weights of 3,950 reefers downloaded everything, which took 12 s and 682 MB in Node. A producer that only appended to a queue downloaded its backlog of 74 MB.

## Reads without opening

Three designs were weighed. Only the last was built, so there are no figures for the others.

| Design | For | Against |
|---|---|---|
| The gateway copies the share, and the process gets none of its frames | The hub has the last seconds of versions, so a read at the snapshot is seldom stale. Moves, doubts and deletions work as they do | Following references into 380 shares copies the port to each gateway, which undoes their affinity. The first read takes a whole copy. The process's view waits for one more group |
| Stores keep old versions | No read is stale | Every commit pays, also where nobody fetches |
| **The leader answers from the present, with the times at which that holds** | One round trip, nothing is kept, and a commit pays nothing | A transaction loses if the object was written after its snapshot |

A stale read is treated as a lost attempt, so it gets a turn and cannot starve. That needed nothing new, once a gateway let turns and attempts name shares that the session does not hold.

`fetch` does not use the view at all. A process without shares learns the time only four times a second, so a busy range would always be newer than its view. The block takes its time from its first answer instead. If a later answer does not hold then, all reads are sent again together, and one leader answers them from one state.

Two traps:

- **No view waits for the group of a remote share,** so a blind write's snapshot can lie beyond that group's time, and is denied as impossible. Raising the group's time from the attempt would have put a client's number on the leader's path. The client asks about the share and runs again instead. The same step deals with a move and a deletion.
- **A blind put looks at the local copy** to keep fields that its writer does not know. With no copy it finds nothing, the leader denies it, and the rerun would be just as blind. So a rerun fetches the keys on which it has lost.

## Indexes

| Design | For | Against |
|---|---|---|
| Entries of the index as objects of a hidden share, written with each commit | Validation, checkpoints and moves come for nothing, and it could be unique across groups | Every move logs two more changes, and with several groups becomes a commit across them |
| The leader alone keeps it in memory | A third of the memory | After each failover, writers wait two seconds while the new leader builds it |
| **Every replica derives it from the entries that it applies** | Nothing is stored but the definition, and a new leader has it at once | A unique index needs its shares in one group. A restart builds it again |

Only the last was built. The index holds a seeded 64-bit hash of each value, and no value. So a move is judged without a look at any object: its only holder is a key that it deletes itself. Objects are compared only when a duplicate is suspected, and when a lookup returns them.

The first version had a Java object for each holder, and decoded the writes of each attempt ([the patch back to it](lookups/holders-as-objects.patch), which may need merging). The collector then cost as much as the index. Rows in byte arrays, a check on the encoded attempt, and prefetching came in together, so only the collector's part can be told apart.

A million blind moves among 2 million containers, by [Trial.java](lookups/Trial.java). One server and the client shared four cores of a machine with a load of 35 to 70, so single figures mean little. Times are processor time for a commit, in µs.

| | Moves/s | Leader's thread | Collector |
|---|---|---|---|
| No index, beside the first version | 64,400; 70,600 | 4.0; 3.7 | 0.5; 0.7 |
| Unique index of objects | 64,300; 55,600 | 7.0; 10.3 | 4.2; 4.7 |
| No index, in turn with the next line | 65,400; 74,000; 65,300 | 6.6; 5.8; 6.7 | 0.3 to 0.4 |
| Unique index of rows | 67,300; 63,100; 69,700 | 6.7; 10.1; 9.0 | up to 0.6 |

The thread that changes the objects took 8 to 12 µs in all of these, and was the busiest. So the rate hardly fell, though the leader's thread took about 2 µs more. **Where that thread is the limit, the index will cost more than a fifth of the rate.** It has not been measured on a quiet machine, or in `peak`. The next step would be to change the index on the objects' thread, and to keep reservations until that has caught up.

The trial's `mix` has the port's mix on open shares, so its attempts go in bundles. One server and the client shared six cores of a busy machine, and the rows alternated.

| | Commits/s | Leader's thread | Objects' thread |
|---|---|---|---|
| No index | 80,400; 75,500; 74,400 | 3.0; 3.6; 3.6 | 4.9; 5.3; 5.1 |
| Unique index | 64,700; 70,300; 67,600 | 5.7; 5.3; 5.7 | 5.1; 5.3; 5.6 |

So the rate fell by 19, 7 and 9%, and with blind moves by 7, 6 and 16%. But no run was limited by the leader's thread, of which the index took a third. Added to the 7.2 µs of a real port's leader, its 2 µs would cost 22%.
The profile is flat: 0.8 µs to check and 1.0 to follow, mostly waiting for rows. So we changed nothing.

A wrong guess: a new holder is first in its bucket, so a duplicate seemed to show as a next holder with the same hash. But a table that grows turns its buckets round, and a duplicate that the index found while it was built went unreported.

## Times

On the same 2 million containers in 380 shares, with the same cores. Median and p99 in ms. Java has a run on each version of the index, and TypeScript one on the first.

| | Java | TypeScript |
|---|---|---|
| Fetch a key | 0.7, 8; 1.4, 7 | 1.3, 9 |
| Fetch the last 100 | 1.3, 9; 1.8, 6 | 2.0, 9 |
| Fetch a share of 5,264 | 13, 39; 9, 32 | 22, 38 |
| Read and rewrite a key | 1.0, 11; 2.6, 10 | 2.6, 12 |
| Read 1,000 single keys in one transaction | | **5,100** |
| Find a number | 0.7, 7; 0.9, 5 | 0.9, 6 |
| Find a vessel's 3,954 | 19, 48; 12, 35 | 31, 45, in a process of 130 MB |

`hawser index create` took 3.1 to 4.5 s, and `index find` and `get` about 2 s, nearly all of it the command's start. After `kill -9` the server was ready in 5.6 s, and the first `index find` took 1.9 s.

A TypeScript body starts again after each fetch, so its time grows with the square of its single reads. A call that reads many keys at once would mend that.

## What checks it

Two seeds in three use remote shares or indexes. Three rules were removed in turn, to see that the simulation notices. Of 45 seeds, 4 failed without reservations, 2 when lookups ignored prepared writers, and 4 when fetches did.

On three real servers, each killed once, 36 threads made 64,000 careless writes and 12,600 lookups. 17,000 writes were aborted as duplicates, 8 of them without the holder's name, and no view or lookup had a number twice.

Ranges that are open and live have [a page of their own](../gateway/ranges.md).
