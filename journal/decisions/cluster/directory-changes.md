# What a change to the directory costs

**Status: current.** It adds to [directory](directory.md).

## The problem

Every server encoded the whole directory at each change, and wrote it twice. So shares that were made one by one cost the square of their number. The least that a change can cost is its own 30 bytes, which on a disk is one page for each copy.

One server, with a share created and deleted, which is four changes:

| Beside | Before | Now, in the 30 pairs after the bulk creation | Now, over 600 pairs |
|---|---|---|---|
| 500 shares | 81 KB | 5 KB | |
| 9,000 | 1,498 KB, 35 ms of processor | 26 KB, 32 and 35 ms | 6 KB, 20 ms |
| 90,000 | 12,351 KB, 200 ms | 261 KB, 60 and 64 ms | 20 KB, 47 ms |

The first pairs after a bulk creation pay for writing its base. In a profile of the last case the directory is about 3% of the samples. Nearly all the rest is the gateway's hub, which visits each of the 90,000 idle copies that the test has opened, at every tick and at every change of its filter. That is still open.

## On the disk

Each copy is now a base, and a second file with all changes since. Both are replaced whole, as before. The base is written anew when the changes have cost as many bytes as it does, which needs no setting, and is within twice of the best schedule.
If every change adds a share that stays, a save then averages the square root of the base times a row, about 7 KB for each copy at the limit of shares. Each save also has the servers, groups, indexes and revocations.

**An appended log** would cost only the change. It was not built, because it must tell a torn end from damage, and clients choose the names in it, so they could forge what follows a torn record. The write-ahead log needed [a design of its own](../replication/forged-records.md) for that. It would save about a page.
**Saving less often** would not do, as replicas start only from the saved version.

A copy whose changes are damaged counts as damaged, so the server never goes back to a base unawares. Until the cluster has switched to version 11 every save is whole, since 0.5.0 may still open the folder and would overlook the second file.

## In memory

Each version copied the list of all shares, and five readers then scanned it: for the update, for moves, for deletions, for missed moves, and for the counts by group. The list is now cut into runs of 256, which versions share. Each run knows its newest revision, and whether it has a moving, moved or deleted share.
Trees by id and by revision would have done the same, for more memory for each share. A gateway's ordinals came from a table of all shares for each version, and now come from every 32nd name. Finding those is still one pass, made only if the version is asked.

The set of deleted ids is still sent whole between servers. It has at most one range for each living share.
