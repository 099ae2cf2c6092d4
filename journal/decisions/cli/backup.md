# Backup and restore

**Status: partly replaced.** A backup now fetches pieces and follows the history ([backups-and-imports](backups-and-imports.md)). This way remains for a cluster without history.

## The problem

A backup must be one cut across all groups, taken under load. Each group's checkpoints are taken at its own moments, so a set of them can hold half of a commit.

## Options

Only the first was built.

| | For | Against |
|---|---|---|
| **A client opens every share, and writes its snapshot** | A view is already a consistent cut, by code that the simulation checks. Stores need nothing new. It works through TLS and tokens. | The client and its gateway each hold all the data. |
| Each group writes its state as of one time | No machine needs all the data. | Stores keep no old versions, so they would need a new protocol to hold a time, and to account for prepared commits. |
| Checkpoints and logs, rolled forward to one time | It keeps outcomes too. | The backup would depend on the disk format and on the number of groups. |

The second is the way on when the data outgrows one machine.

## What the simple way still had to get right

- **Shares created meanwhile.** A commit can join a listed share with one created after the list. So the names are listed again after the snapshot, and the snapshot counts
  only if it holds them all. With that second list removed, `BackupTest` fails. The price is that a stream of creations can starve the backup. With 5 s of patience, at 10 shares a
  second two cuts of two succeeded, in 66 and 79 ms; at 97 a second, one of two; at 840, none. The limit on shares keeps such a stream short.
- **Doubts.** A snapshot with a parked commit in it is not a state of the data, so the backup waits for one without.
- **A session may open 4,096 shares**, and a cluster may have 100,000. An operator's session has no such limit. A backup of 100,000 empty shares took 8.7 s.
- **Nothing half-restored is served.** Until one last command, shares can be reached only under a prefix that no name may have. That needed no change to gateways or stores.
- **A restore can be run again.** Each block's transaction reads the block's range and writes only if it is empty. Blind writes would be just as repeatable, but a late copy of
  one could then overwrite an application's commit.
- **Time.** Queue keys hold commit times, so in a cluster that started from zero, new items would jump the queue. The new cluster starts two hours above the backup's time.
- **Outcomes are not in the backup.** Left alone, the new cluster would call an old id *aborted* while holding its effects. Ids born before its start time resolve as *expired*.

## Figures

Three real servers, the load and the command shared one 32-core machine with other work. The times are of whole commands.

| Data | Load | Load average | Backup | File | Restore |
|---|---|---|---|---|---|
| 141,026 objects, 14 shares | `peak --scale 0.03`, 2,000 commits/s | 37 to 44 | 2.2 s | 24 MB | 4.7 s |
| the same | the same | 74 | 5.5 s | 24 MB | 6.8 s |
| 1,142,630 objects, 101 shares | `peak --scale 0.25 --rate 0.25`, which the cluster was failing to keep up with | 167 | 61 s | 192 MB | not measured |
| the same, twice more | that load ending or over | 160 | 11.3 s, 9.3 s | | |

A backup at full `peak`, on machines that can carry it, has not been measured.
