# Continuous backups, the past, and imports

**Status: partly replaced.** Imports and `restore --shares` now fill [closed-shares](closed-shares.md), and no longer resume by writing what an open share lacks. The rest holds.

## The problems

A platform team's trial lost all that followed the last backup, needed a second cluster to get one share back, and could not ask who had changed a key. Its own loader took 35 s for two million containers, and no output could be read back. [The first backup](backup.md) also held all the data, in the command and in its gateway.

## Choices

The servers gained two questions, and nothing that an ordinary commit pays for. One asks for the present and the shares of a pattern, and the other turns a time of day into a cluster time. All else is a client that reads [the history](../store/history.md).

| Question | Chosen | Not chosen, and why |
|---|---|---|
| One moment without the memory | Fetch pieces at any times, and replay the results of the commits since | Opening a few shares at a time was built first. It needed the largest share's memory, a guess at sizes, and showed shares to watchers |
| A cluster without history | The old backup in memory stays for it | Deleting it would leave no backup just when a disk is full |
| Later bases | Merged from the folder | Copying the cluster again loads it, at the port's rate every minute or two |
| The log's contents | The history's own records | Without the objects before it would be about half the size, but a second format, and no audit trail |
| A share that came and went while the backup was away | The history's names have the generation | It cannot be told from references, and those into the share would break |
| Shares never written, and indexes | Listed when the directory changes | Logging them in the groups would cost each creation a commit |
| A past share | The present, with later commits undone | Going forward needs a base. So a deleted share is left to backups |
| A time of day | All commits stamped by then | Stopping at the first later stamp loses confirmed commits, since a parked commit is stamped long after its time |
| A key's history | A filtered read | An index would cost every commit |
| Resuming an import | Write what the cluster lacks | A marker in the cluster needs a share of its own, and a file beside the input can be wrong about the cluster |
| Imported queues | Keys with the time 0 and the line's number | Their own keys have another cluster's times, and appends would be repeated by a second run |
| Another value in the cluster | Refused, unless told | Overwriting would let a resumed import undo applications' commits |

Only the alternative in the first row was built.

## What failed

- **A slow fsync made the next one due at once,** so the backup would sync after every page. We suspect that behind the run that was 5.6 s behind, but did not trace it.
- **ZGC spent 22 s of system time on an import,** presumably in touching fresh memory. With the parallel collector that was 2.7 s, on four cores.
- **The simulation found counters at 0 in the past that had not existed.** The history cannot tell the two apart, and they read alike.
- **A unique index may hold duplicates that are older than itself,** so creating it first could make a backup unrestorable. A review then found that dropping it let later shares go to other groups, and that the cluster opened before it was built again.
- **Skipping titles lost rows.** A table of one column with a comma in its third row looked like two titles and a header. Titles now need a second sign, and are named.
- Of 73 rewritings of a table as spreadsheets save it, one was misread: its row of totals became a container. Dates that are not ISO stay text or numbers unless `--type` names them.

## Numbers

The imports are of [two million containers](backups-and-imports/containers.py), from the command's start to its end.

| | JSON | CSV |
|---|---|---|
| Three servers on 32 quiet cores, the command with ZGC | over 22, 22.2, 21.8 s | over 22 s, three times |
| One server and the command on four busy cores, with ZGC | 44 s | 41 s |
| The same with the parallel collector | 26 s | 31 s |
| And with columns examined in parallel, on a less busy machine | 20 s | 22 s, into one share |
| The final build on those four cores, three runs | 16.7, 17.2, 16.0 s | 18.3, 17.4, 19.4 s |

The final build was not timed with three servers. On those four cores an export took 12 s. A backup of four million objects, half of them in one share, wrote 523 MB in 21 s with a heap of 64 MB.

Under `moves` on the 32 cores, before the fsync was mended, a killed backup was 5.6 s behind at 50,000 commits a second, and 0.6 s at 86,000. A third run gave no figure.
Afterwards, with one server on the four cores, it was 0.22, 0.06 and 0.22 s behind at about 35,000.

## Open

- The past reads all commits of its span, to any share. At the feed's 300,000 a second, a full port's 16 minutes would take three. A filter before the store sorts would help most.
- A restore, an export and an import still hold their largest share.
- No answer of the servers has their time of day, so [a little still goes by the clock of the backup's machine](../../bugs/a-restore-goes-by-the-backups-clock.md).
- If a cluster has had no commit from before a merge until all its history has expired, the past is refused up to its next commit.
- The simulation judges the copies, the increments and their replay, but not the files or a restore's writes, nor which cluster time a time of day gets. Tests on real clusters cover those.
