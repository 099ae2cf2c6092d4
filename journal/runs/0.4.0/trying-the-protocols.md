# Trying the recovery, the witnesses and the upgrade on real processes

A tester who wrote none of them followed, and fumbled, the operations guide. The servers had heaps of 400 MB and shared four cores of a saturated machine, so no time here is a measurement.

Eight threads moved 120 containers among six shares, and wrote each move's key into both. A watcher counted the containers in every view. Afterwards each confirmed move had to be in both shares, each refused one in neither, and each unknown had to resolve to what the data showed.
A volume was rolled back by writing old contents into the same files, so that nothing showed a copy. Cuts were made by proxies between the servers. "Power cut" means SIGKILL for all servers, which keeps what was not synced.

## What broke

| Bug | State |
|---|---|
| [An old file of a recovery takes a cluster back](../../bugs/an-old-recovery-file-takes-a-cluster-back.md) | fixed |
| [A dropped commit leaves its share open](../../bugs/a-dropped-commit-leaves-its-share-open.md) | fixed |
| [A recovery understates a rollback](../../bugs/a-recovery-understates-a-rollback.md) | fixed |
| [A moved share outlives its stopped group](../../bugs/a-moved-share-outlives-its-stopped-group.md) | open |
| After an upgrade beside an empty disk, `status --wait` said only that the directory has had no leader in this release, and not that it stays stopped | fixed by the order of the problems, and seen on real processes alone |

Three of these were in what a recovery says or accepts. No run lost a commit that a recovery had claimed to keep, but for the edge below.

## What held

| Trial | Result |
|---|---|
| 14 power cuts amid growing from one group, adding, draining and removing stores, and moving shares | Every cold start came back by itself. 32,415 moves were whole, and 107 unknowns resolved rightly |
| 12 such cuts in a row, each with one disk lost and a recovery | Each said that nothing is lost. One client moved over every time. 24,335 moves were whole, and 93 unknowns resolved rightly |
| A copy among the sealed folders | It makes no majority, and does no harm beside its original |
| `seal` killed once, and `install` four times in a row | No server started in between, and the repeats finished |
| A server that was started without `install` | The new cluster waited, and went on once it had been installed |
| An old store and an old gateway that run on | Both clients moved over, also the one that had been given only that gateway |
| One replica, with a store rolled back or lost | Only the closed shares lacked commits. After the rollback 391 torn commits were named and 391 found, 25 containers were there twice, and `status` named the closed shares |
| The directory's only store rolled back, after a store and two groups were added and two shares had moved | It stayed stopped, and only closed shares lacked commits. Of 2,659 torn commits 711 were named, as commits of shares that have moved cannot be |
| An empty disk beside an old copy and an absentee | All groups stayed stopped, and the recovery named the loss |
| Two of five stores rolled back while a third was down | The healthy group went on, with times in order. The recovery named the one group with two old replicas |
| All volumes rolled back under a running client | All its groups stopped |
| The same, but sealed before any start | `build` said that nothing is lost, which is [the edge](../../../docs/promises.md#the-edge-of-the-fault-model). The client moved over, and stopped the new groups |
| Bookmarks with another index, era or group, and true ones of a cluster with the same secret and eras | Both clusters stayed well |
| Growing from one group while the directory's leader is killed, then adding two stores and removing one during three different cuts | Commits were refused only without a majority of the stores, and 20,032 moves were whole |
| Folders of 0.3.0, killed under load, amid a drain, and while a store caught up. Each time, the first four starts were killed after 0.6 to 2.8 s | All was there, and ids resolved |
| Folders of 0.3.0 after a finished force, also of a directory that was older than a drain | The same |
| Folders of 0.3.0 at moments during and just after a force, beside an empty disk | The groups stayed stopped, or the folders were refused as being in a force. The recovery lost nothing |
| Four last backups under load, each with a store killed, and two with a gateway cut off | Each restored backup had every confirmed move |

## The log of effects

Three clients kept 24 calls each under way on a few keys, counters, lists and one range, and resolved each other's ids while they ran. Leaders were killed, frozen and cut off, the power was cut, and the cluster was recovered with one disk lost. With three groups, shares moved meanwhile.
At the end each server was killed in turn, so that every replica's state was read. With one group 107,678 commits were right after 14 faults, and with three groups 59,916 were.

## Outcomes that are forgotten

The same ran again once delivered outcomes were forgotten, now also with resolves of the library's ids from inside their calls. After ten faults each, 57,249 commits in one group and 26,710 in three were right, and none of the 161 unknowns had expired.
Six more recoveries with one disk lost each said that nothing is lost, and their 46 unknowns resolved rightly. So did those of an upgrade under load.

The price shows after a loss. When a sole replica was rolled back by three seconds, the report named 49 of 208 torn commits, where it had named all. It said that there may be more, and closed the right shares.

## Batches in flight

With several batches in flight, ten faults each left 39,444 commits in one group and 31,831 in three right, and all 217 unknowns resolved. An upgrade amid a drain and four more recoveries lost nothing. The client's later changes for speed were in none of these runs.

## Not tried

Kubernetes, secured clusters, five replicas, the TypeScript client, and disks that lose unsynced writes. No kill fell into the moment in which a folder of 0.3.0 has the files of a changeover, or into the raising of its format.
