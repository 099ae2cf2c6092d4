# Opening old data folders in place

**Status: current.**

## The problem

Up to 0.3.0 a release opened only its own folders, and the data went over by backup and restore. That lost every outcome, and any commit after the backup. `FormatsTest` could not have guarded anything better:
it fingerprints bytes, but a log holds *attempts*, so a change to a rule of validation changes what an old log means, and no byte.

## What is saved

`cli/src/test/saved/save` compiles the generator against a distribution of the same commit, and runs that build's real servers. Each set of formats 5 and 6 has three data groups, every kind of collection and write, guards that failed, ids of the library and of the application,
adopted, fenced and unused ids, and shares that were moved, deleted and made again. All that is done once before the checkpoints and once after. Then all servers get SIGKILL under load.

| Set of 0.3.0 | What is special | Prepared attempts in groups 1, 2, 3 | Unknowns that had committed, and had not | KB |
|---|---|---|---|---|
| `single` | One server | 16, 0, 17 | 32, 28 | 246 |
| `secured` | Three stores and a gateway, with tokens | 6, 9, 10 | 10, 50 | 772 |
| `in-doubt` | Five stores. Group 1 lost its majority first, so parked attempts are in a checkpoint. It has no other checkpoint | 7, 3, 13 | 3, 40 | 335 |
| `moving` | Killed while the directory had a share of 18 MB as moving. No checkpoints | 12, 1, 2 | 5, 51 | 313 |
| `forced` | The directory and all groups were forced twice, before and after their checkpoints | 1, 7, 4 | 27, 44 | 400 |

The prepared attempts were counted once, by a print in the first leader after the start. Backups are saved from 0.2.0 (format 1), 022522e1 and 0.3.0 (both format 2). Before, only one of format 1 was, with two objects.

Not in the sets: wide fences and denials for a full heap, replicas that are moving, and the commands that only a force *with* a loss logged.

## Format 7

The sets of 0.4.0 take 3.7 MB. `secured` has had one data group from its start. `merged` has the merge of three groups in its logs, and `long-merged` has checkpoints from after it.
The generator no longer makes `forced`: it needs the change feed, and no build with that has the order.

Every set has a consumer that has acknowledged a quarter of what it read. After the start, after another kill and after a merge, it must get the rest: the same commits at the same positions,
then every later transfer that committed, once, with values before and after that form an unbroken chain. The test sets `history.seconds` to its maximum, so that the files' age cannot end their history.

After a recovery, which starts a new history, it must be told of the gap, and be able to accept it.

Not in the sets: a merge that is under way.

## Format 11

`05b0e515` has the first folders of this format. `79dd86aa` adds packed history, the directory's files of changes, and backups of format 5. Its generator failed once in `in-doubt` on a very busy machine, when a write of ballast found no majority, and the set is from its second run. `a3e8d30a` has the fingerprints that came with the time keepers, quotas and archives.

## Choices

- **Real sizes.** A checkpoint needs 32 MB of log, and the directory's needs over 128 MB, and no setting changes that. Zeros fill it. A zip of one server took 554 KB, as deflate cannot look back over the 128-byte cells far enough. Gzip over the zip gave 149 KB, and needs no library.
- **Addresses.** The saved directory lists ports of its first life. The servers get new ports and `routes` to each other, which win over the directory, and the clients keep to the given addresses. Rewriting the directory would have changed what is tested.
- **Expected values** are what the clients were told, and for the load a model of the transfers. A dump of raw bytes would forbid a later conversion that users cannot see.
- **The migration converts nothing.** Format 6 only adds tags. The server replaces the two copies of the directory before any other write, and 0.3.0 refuses the folder from the first of those on. Raising the format only with the first new record
  would allow a way back for longer, but the first leader of each group writes one. `OlderFolderTest` cuts the power before each of the first 16 changes to the disk.
- **The time of day** does not expire the saved outcomes, as they age by the time that the groups have run. The test makes its certificates afresh.

## Checked once, by hand

- `single`, `secured` and `in-doubt` pass with the time of day twelve years on, by libfaketime.
- `moving` and `forced` pass after eight first starts that were killed between 0.5 and 4 s, and with one server started 6 s before the others.
- 0.3.0 then exits with 78 on such a folder, and changes no byte.
- The generator also runs against the present build, and the two of its sets that were tried pass.

## Cost

The five sets took 99 s on four busy cores, and 73 s with the servers on the first compiler and the serial collector. The files take 2 MB. Every rule that decides a logged attempt is now fixed for good.
