# Hostile clients

**Status: current.**

An outside check of 0.2.0 found four ways in which one client, or one command, stopped servers. All figures here are single runs of three real servers on one machine, whose 32 cores had a load of 45 to 90 from other work.
A *bystander* adds to a counter ten times a second in each group, and its *gap* is the longest time between two of its commits. A gap of 0.1 s is the least there can be.

## Commands

`hawser drain -1` put a negative number into a command to the directory. The encoder wrote it, the decoder rejected it, and a server halts when it cannot read what a server wrote. `undrain`, `remove` and `begin-restore` had the same fault.
Checking each argument would have cured those four. Instead `DirectoryClient` reads back every command before it sends it, which also covers commands yet to be added.

`HostileClientsTest` now sends well-formed but senseless messages, commands included, to whole simulated servers, silences a group meanwhile, and then restarts all from their disks. With the check taken out for `drain` alone
(`traps/45`), all 13 of its cases fail. On its first run of 30 seeds it found one more halt, in 2 of them: a leader relayed an empty part of an attempt to another leader. Relays were deleted that same hour, so we did not look for the cause.

## What an item may cost

The limit of 250,000 items assumed that each costs about one descent of a tree. These did not:

| Item | What it searched | Now |
|---|---|---|
| A counter's bound or add; a list's anchor or element | every field of its object, for one name | only the first field counts |
| A guard on fields; a patch | its whole object. Patches were bounded for one attempt, but not for a batch of many attempts | counted by `Effort` |
| A read, a range or a write, among marks | every holder of a range in the share, and all who share the key | counted by `Effort` |
| Bounds and adds on one counter | its prepared attempts, once for each item | once for each counter |
| A turn's claims | every other holder of a range | a turn beyond one attempt's effort is not queued, and such an attempt is not compared with turns |
| Appends of a parked attempt | a hash set of ranges, whose hashes a writer can choose | a tree |

The last four were found by reading, and not timed.

A limit on the fields of an object would have been simpler, but 250,000 guards on 1,024 fields are still a quarter of a billion steps, and old backups might not restore. A check by the leader alone does not do either, as an object can grow between the
check and the batch. So the leader keeps out of the log what is plainly too costly, and every replica counts again before it validates.

| One client sends, about one object of 1 MB with 170,000 fields | Gap before | Gap now | Outcome now |
|---|---|---|---|
| 249,990 bounds | over 40 s, in two groups | 0.2 s | not noted |
| 249,990 guards on fields | over 19 s | 0.16 s | too much work |
| 40,000 places with it as their anchor | over 19 s | 0.34 s | too much work |
| 4,000 read-only attempts of 64 guards | over 19 s | 0.38 s | 6 pass, the rest are to try again |
| 4,000 attempts of 64 patches | over 19 s | 3.0 s | 21 commit, the rest are to try again |
| 127 guards, the most that pass | not run | 0.23 s | commits |
| 127 patches, the most that pass | not run | 0.85 s | commits |

*Over* means that the run was ended while the group was still frozen.

## Work in progress

Budgets counted bytes on the wire, 256 MB for each lane, and leaders counted only attempts. But 240,000 short reads are 1.2 MB on the wire and about 15 MB decoded. Now there is one `MemoryBudget` for a whole gateway and one for a server's leaders, both in decoded bytes.
Leaders need their own, because a process that disconnects frees its gateway's budget while its attempt still waits in the leader.

The old rule kept the last quarter for identities that have little. That does not help where clients share an identity, as all do without access control. The new rule makes large work leave more free than small work.

| Heaps of 2 GB | Before | Now |
|---|---|---|
| 300 raw sessions, one attempt of 240,000 reads each | two servers out of memory, and no commit after that | all live; 22 commit and 278 are refused; gap 1.7 s |
| 200 connections of the library, the same | 15 commit, 112 refused, 73 unknown; gap 8.7 s | 33 commit, 167 refused; gap 2.6 s |

The other groups' bystanders had gaps of 1.3 s and 0.5 s in these runs. We take that to be the lanes decoding what they then refuse, but did not profile it.

## A full heap

We did not use what the collector reports. It includes garbage, it is 0 before the first collection, and it does not fall after a delete until the next. So `ShareObjects` counts its own bytes, and `Heap` adds them up.

Replicas differ in their heaps, so none may decide by its own. Heartbeats say who is full, and a leader then begins each batch with `ForbidGrowth`. Every replica tries each attempt of that batch out, and denies it if the data would grow. The leader could have judged before logging, but
many attempts that each delete the same key and put a new one would then all seem to grow nothing.

**Our first guess was wrong.** It counted objects alone and refused at 60%, and one server of three still ran out of memory. The survivors had 860 MB live where we had counted 620, as the log since the last checkpoint is in the heap too. Logs are now counted, and the limit is 50%.

| One writer, heaps of 1 GB | Stored | Live after a full collection | |
|---|---|---|---|
| 0.2.0, objects of 10 KB | 345 MB | | two servers died |
| Objects of 20 bytes | 2,020,000 objects | 425 MB | all live; writes taken again 57 s after deleting half, when the deletes were forgotten |
| 10 KB | 204 MB | 570 to 600 MB | all live; writes taken again 0.2 s after deleting |
| 100 KB | 211 MB | 590 to 620 MB | the same |
| 1 MB | 110 MB | 365 to 390 MB | all live; 0.4 s |

The bystander's counter went on in all four, with gaps of at most 0.3 s.

## Not bounded

- The rate of costly commits. A client can keep a group busy, though no longer with one batch.
- Copies that a gateway makes of shares that its own server does not store. Opens are never refused.
- Remembered deletes and the ledger while the cluster is full: moves and overwrites go on, and add to them until their retentions end.
- Replies to `ListShares` and to the admin command `shares`, beyond their number. With 100,000 long names, each is 20 MB.
- Half-received messages are limited for the whole port, and not shared out between identities.
