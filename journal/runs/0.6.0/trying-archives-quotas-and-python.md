# Trying archives, quotas, backups as feeds, HTTP's new writes and Python

The reader wrote none of these features. The trials ran on real servers, mostly three with two groups, on a machine that was four times overbooked. So they say nothing of speed.

## What was found

No loss. These three are fixed:

- [A base that is merged while a backup is read passes for a gap](../../bugs/a-base-that-is-merged-meanwhile-passes-for-a-gap.md), and the advice repeats commits.
- [Python's connection downloads its shares for ever](../../bugs/python-downloads-for-ever.md).
- [A quota's refusal over HTTP has no outcome](../../bugs/a-quotas-refusal-over-http-has-no-outcome.md).

## What held

| Trial | Result |
|---|---|
| Seven rounds of two archives at once. One or both were killed at a random moment, while the share moved, five writers committed across two shares, and the name was used again | Each of 6,059 confirmed commits is in a file or in the cluster, and no other is |
| Archives of 60 odd values, references, a lease, an empty share, and a record 100 deep | The check passes, and each imports. For the odd values, the export afterwards is equal |
| `changes --from` over eight bases and nine logs, and over a backup that was killed three times. Also from eight random positions | The same lines as the cluster's feed, 6,073 and 1,272 |
| One key's history, from the cluster and from the backup | The same 25 commits as a filter of the feed |
| Python movers, takers and auditors, with up to 1,200 conditions, while each server was frozen for 9 s and shares moved | No call failed, each of 847 moves counted once, and every snapshot was whole. The slowest call took 18 s |
| 60 odd values and 14 odd keys through Python | Each comes back equal or in its documented form, and is written back to the same bytes, or is refused clearly |
| One false condition among 3,000, or beside a true one on the same key, with six kinds of write | Always aborted, with `staleAt` |
| An update, a take, a bounded add, an append and a lease in one commit, sent seven times to three gateways, six of them at once | 9 of 25 ids committed once, and 16 fenced themselves. All copies of an id got the same fate and values |
| 300 watchers that read nothing, on a heap of 512 MB, and commits of 2.7 MB | All are answered, and a new watcher gets its copy |
| Java's `getAll` and `slice` in a share that is not open, and a table's sum, against plain reads, with the run's own writes | Equal in 40 seeded cases, also on a server of 0.5.0 |
| A share beyond its quota | Smaller values, equal ones and a rename pass. A rate of 5 a second holds over HTTP's separate connections |
| Rights | A watch needs a grant for its whole pattern, and ends at a revocation. A reader cannot end a lease. A writer cannot seal, over HTTP either, nor see `top` or quotas |
| A server of 0.5.0 | `archive`, `top`, `quota` and Python fail with a message. `backup` and the search of one key work |

By reading alone: the seal against prepared commits, the bounds of `top`, TypeScript's tables, and its sleeping takers, which every tick checks again. Backups, exports and `snapshotAt` do not read through the filter that hides `$leases`, and the mirror takes only `slots`.

## The drills

`mistakes` passed. `backup` failed twice at its first verdict, with 1,473 and 6,574 unfinished calls, nearly all refused as overloaded, and with no violation. The machine's load was 130 on 32 cores, and in the first run the servers logged that they stood still. With `DRILL_SCALE=0.003` it ran to its end. That shows that its later steps work, and is no pass: **it still needs a run on a quiet machine.**

## Rough edges that stay

- `archive --id` with a wrong id says that the share "is gone, and has been archived" if the folder has an earlier archive of that name. It deletes nothing.
- An archive that is killed may leave a `.partial` file.
- Python tries a sealed share until its deadline, and then raises `Unavailable` with the right text.
- `top` escapes control characters, but not those that turn the direction of text.

Not tried: rates through shortcuts, leases in a cluster that is really full, and a cluster of mixed releases.
