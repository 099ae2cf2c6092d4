# Merging the groups of a running cluster

**Status: current.**

## The problem

Existing clusters have six or twelve groups, and only a sole group escapes time rounds and commits across groups. Shares could already move. But an empty group still has duties: partners and repeated attempts ask for its votes, `resolve` asks it
about every id, and processes hold bookmarks in its log.

## Options

Only the last was built. The others were rejected on paper, so they have no numbers.

| Option | Why not, or why |
|---|---|
| Keep the empty groups for a day, until their outcomes expire | Their logs and elections stay for that day, and bookmarks never expire |
| Fold their ledgers into the survivor's | An attempt names its groups, and each gives one vote. Two ledgers can have different words on one attempt, and different ranges of delivered ids, so every rule of the ledger would need a rule for joining |
| **Keep each final state apart inside the survivor, and answer under the old number** | `Tally`, `Findings`, `Resolver`, `GroupPoll`, the ledger and both clients keep their rules. `Paths` redirects, and the checkpoint's chunks are the format of the transfer |

Three decisions followed.

- **A group ends its log, and is not merely cut at some moment.** The first design let it run on after the copy. Then a bookmark beyond the cut may be innocent or from a lost history, and nothing can tell which. With later batches void, the last index is exact,
  and the rules for voting need no case for a closed group.
- **`resolve` still asks every number.** One answer for all would be cheaper, but a late answer from before the survivor had a ledger would then say "nothing written" for a commit. Each retired group costs a resolve one small message each way in a parcel that goes anyway, and no log entry.
  An adoption keeps its second round trip, without an fsync.
- **One source at a time, with up to 64 shares.** A moving share is in two heaps' accounts, and only the groups' sizes are known, not the shares'. So the room that is needed can be worked out beforehand.

A recovery takes a merge back to its first step, and revives a retired group whose final state the survivor has lost.

## What went wrong

A final state cannot log an adoption, so it answered "taken" to every adopter, and no id could be adopted after a merge. The seeds passed, as a refusal breaks no oracle. A story found it.

## Planted bugs

Each was planted alone. The seeds were 20 that all play `Merging`.

| Bug | Of 24 stories and unit tests, fail | Seeds that fail |
|---|---|---|
| The outcomes are not handed over | 15 | 2 |
| The eras are not | 20 | 20 |
| A retired group always votes no | 3 | 0 |
| Batches after the end are applied | 0 | 1 |
| A group ends with a prepared attempt | 1 | 0 |
| The survivor's time is not raised | 1 | 0 |
| A lost bookmark does not stop the survivor | 2 | 0 |
| The retired ledgers never expire | 1 | 0 |
| A retired group refuses adopters | 1 | 0 |
| Retired replicas stay | 7 | 20 |

So all are caught, but the seeds alone are weak. The seals already wait for prepared attempts, and messages carry the time, which hides two of these from any run of whole servers.

## Figures

Three real servers and the driver shared four cores of a busy machine, so only large differences mean anything. The merges are one run each, and their times include the start of the command.

| Twelve groups with | Load | Merge |
|---|---|---|
| 22 shares, 229,000 objects | none | 6.5 s |
| 402 shares, 500,000 objects | `moves --writers 8` | 7.7 s. No call failed, and the longest took 294 ms. The rate fell from 480 to 275 a second meanwhile |
| 202 shares, 2.3 million objects, a checkpoint of 278 MB | none | 11.3 s. Data went from 36% to about 40% of the heaps. From 43% it was refused |

A run of `peak` overloaded those cores before any merge, so no merge under that workload has been timed.

`moves --writers 256`, in three alternated pairs:

| | Commits a second | The servers' µs for a commit |
|---|---|---|
| Founded with one group | 16,041; 26,263; 22,020 | 104; 62; 74 |
| Merged from twelve | 20,170; 24,796; 18,994 | 77; 61; 80 |

The medians are 8% apart, and the runs of either kind far more. That does not rule out a small cost.

## What it costs

- An attempt on a share that has moved names its group, and the leader looks up its note of the move. That stays for good.
- The survivor keeps each retired group's eras, at most 16,384 of 16 bytes. A cluster has 256 numbers for its whole life.
- All data passes through the survivor's log. The write-ahead log keeps the freed segments as spares, so the large folder grew from about 700 MB to 1 GB, although the retired groups' checkpoints were gone.
- Each move ends with a version of the directory. Merges of many thousands of shares have not been timed.
