# Closed shares

**Status: current.**

## The problem

An import and `restore --shares` wrote into open shares, in many commits. The manual called three results limits, and each can show a container in no slot or in two:

- Applications saw a part, and took it for the whole. After a crash they did so for ever.
- To resume, the command wrote what the cluster lacked. Run after a move, it put the container back into its old slot.
- A restored share held what had since moved to another.

Eight fixed bugs came from loading lists and queues in pieces beside applications. `Sequence` had grown to 264 lines for that.

## The rule

A share that a load creates is closed from its birth. A share that is in use gets one commit. A note in each share says how far each file has come.

## Where the mark lives

| Option | Verdict |
|---|---|
| The ids that a recovery has closed | Only admins could fill, while an import takes just the write right. And a restored cluster has no such list |
| An object in the share | It is exact at each moment, and backups have it. But frames, fetches, lookups and validation would each have to read it, on the commit's way |
| Fill under a hidden name, and rename | The best for readers, but names are in references, rights, indexes and the history |
| **A number in the share's entry in the directory** | Chosen. Gateways have the entry in hand wherever they check rights, and commits to open shares pay nothing |

The number stands for the file, so another file cannot open a share that the first has left half filled. All restores share one number, as `--references by-name` creates shares that a later restore fills.

A share is closed only at its creation. So a gateway with an old directory either does not know the share, and asks, or refuses too much. Nothing has to be pushed to gateways or awaited, and no session has a copy to take away. The refusal is `UNAVAILABLE`, which clients of 0.5.0 already wait out.

The share also has a note in `$imports`, since a backup is cut in the history and not in the directory. A whole restore closes the shares whose notes say so. A backup whose moment lies between a share's creation and its first note [leaves the share out](../../bugs/a-backup-before-a-closed-shares-first-note.md).

## Shares that are in use

[A later decision](imports-beside-writers.md) has narrowed what steps may do, and replaced the second rule under "Running again".

My first idea was to close those too. It is not safe: a gateway that follows the group but is cut off from the directory would stream the half. It would also let any writer stop a live yard, and a session whose hello names a closed share loses all its other shares with it.

So they get one commit, of up to 32 MB or about 120,000 entries. Only differences count, so an edited export of a large share usually fits. More is refused. `--in-steps` remains, as otherwise nobody could add a large map to a share. Its commits follow one another, and each moves a cursor in the note. I dropped a note for each of many parallel transactions: an entry that was equal in the first run has no transaction, and would have been revived.

What went: lists and queues in pieces, and the setting aside of swaps under a unique index. Both now work if they fit into a commit, and are refused if not.

## Feeds and indexes

A lookup that skipped a closed share could answer "none" just after the share had opened and a container had moved in. A feed that skipped it would have a gap. So both wait, as they do for a commit in doubt. Operators' sessions, and so backups, do not wait.

Once the share is open, its commits are history like any others, and a mirror replays them. In `snapshotAt` the share is unavailable while its note says that it was closed. I first showed it as empty, which beside the same import's changes to other shares is a part of the import too.

## Abandoned imports

In 0.6.0 a forgotten closed share [stopped every consumer](../../bugs/an-abandoned-import-stops-feeds-and-lookups.md) whose pattern matched, and a discarded one's commits [reached consumers](../../bugs/a-consumer-gets-the-parts-of-an-import.md).

| Option | Verdict |
|---|---|
| Readers skip a closed share | A consumer would lack its contents if the import were then finished. So skipping must be final, which is a discard |
| Feeds know a fill by its label or its note | Any writer could hide its commits from an audit |
| The command sends heartbeats | It takes a new message, and commands of 0.6.0 would lapse while they run |
| **The gateway vouches for the session, and the directory discards** | Chosen |

The command keeps the notes of one closed share open, so that each of its sessions has one. While such a session lasts, its gateway has the directory give one of those shares a new revision every 30 s. The directory's leader discards them all after five minutes without one, by an order that fails if a revision has come between. So nothing new is stored for it, and no clocks are compared. A restore's shares never lapse, as an operator may have corrected them. Nor do those that [an earlier cluster created](../../bugs/a-lapse-deletes-shares-that-an-earlier-cluster-had-opened.md). No import or restore refers to a share that may lapse with another import.

The directory keeps the ids of discarded shares, and gateways leave their changes out of applications' pages. Opening fails if one of the shares has been discarded, or an import could report success for shares that are gone.

At first a lapse could follow the commit to the shares in use. So that commit leaves a mark with a digest of the new shares: their names, and their generations if the file has references. The marks are removed *before* the new shares open, so one proves that they never have. A later run goes on if the closed shares have that digest, and fills them again if the closed and the missing ones together have it. Otherwise it demands `--again`.

The first version removed the marks after the opening, and went by which names were missing. It [revived archived shares](../../bugs/an-import-killed-after-its-shares-opened-revives-an-archived-share.md) and [overlooked dead references](../../bugs/a-resumed-import-reports-success-with-dead-references-to-its-own-share.md). Asking the directory which ids were discarded would also settle the moment between the removal and the opening, but it takes a new message, and ids do not survive a restore. An import that is killed in that moment and then lapses is refused as imported before, and the refusal names the missing share.

## Pinning

The marks only let a second run mend what a lapse had torn. Now no lapse follows that commit, as the command first pins the new shares. The marks remain for shares that an operator discards.

| Option | Verdict |
|---|---|
| Create the shares pinned, if the import has shares in use | It needs no message, but a kill during a long fill would stop feeds until an operator acts |
| Open the new shares before the commit | A container that the file moves into one of them would be in two slots |
| The directory reads the notes, and opens or discards | It is the whole cure, which came [later](#the-note-that-decides) |
| **One message just before the commit** | Chosen |

A pinned share has a positive number that is derived from its import's, so the directory's entry keeps its form. The number of restores cannot be derived so, and no writer can make a restored share lapse. A plain refusal of the commit, as by a unique index, takes the pin away again.

## The note that decides

Pinned shares [stayed closed for good](../../bugs/an-import-killed-at-its-commit-leaves-its-shares-closed.md) if their command was killed.

| Option | Verdict |
|---|---|
| The pin names the transaction, and the directory resolves it | The id would have to be stored, and outcomes expire |
| The server reads the marks in the shares in use | It does not know those shares, and would act on names that a writer has given it |
| The directory's leader runs the transaction | It may be a store without a gateway, and has no client |
| Give up by taking the pin away | A second run may pin and commit before that arrives |
| **A note in one closed share, and a client in each gateway** | Chosen |

The note awaits the commit, and then says for ever that it has taken place or that the import is abandoned. Time only says when a gateway tries, so a wrong guess costs a live import its run, and never tears it. An abandoned note is repeated in all shares before any is deleted, so a discard that is interrupted or partial is finished later. On a secured cluster the gateway's client has a random token that never leaves its process.

This replaced the marks above, and the return of the pin. With it no share is discarded after the commit, so a missing one has been deleted on purpose.

## One commit

A consumer's copy passed through the steps of every new share.

| Option | Verdict |
|---|---|
| The feed joins the steps | A reader that resumes among them cannot tell them from other commits, unless the gateway stamps them. And a large import would not fit into its memory |
| Refuse a large import that a consumer follows | The command cannot see others' consumers, nor later ones |
| **One commit whenever it fits** | Chosen. No reader changes, and a unique value can move from a share in use into a new one |

## Running again

The note's key is a digest of the file's objects, so another name or other line ends change nothing. It is taken before columns adapt to the cluster's types, which may differ between two runs. A file with one changed row is another file, which [a second rule](../../bugs/a-corrected-file-revives-entries.md) catches.

`--again` first only ignored finished notes. A crash then left shares that were finished in the first run and in the second, which nobody could tell apart. So notes count their runs.

I did not let a failed import delete its own shares. A second run of the same file may have opened them meanwhile.

## What it costs

One server and the command shared four cores of a busy machine. The two releases ran in turn.

| Import into new shares | 0.5.0 | Now |
|---|---|---|
| 600,000 rows of CSV, 400 shares | 9.0, 7.6 and 8.6 s | 8.8, 9.0 and 8.8 s |
| The command's processor time for that | 15.9, 15.1 and 17.7 s | 18.7, 18.6 and 18.3 s |
| 10,000 shares of one row, once | 6.2 s | 8.2 s |

The first version took a third more processor time, as it surveyed the quotes of every line for all four separators. In a profile, the survey and the digest now have 3% of the samples each. Each share costs two more opens and notes. An import into shares that exist now also needs the directory, to learn which are closed.
