# Deleting shares

**Status: partly replaced.** A deletion now uses [tickets](../../bugs/late-orders.md), and [names the share's id](../../bugs/a-repeated-delete-destroys-a-later-share.md). The rest holds.

## The problem

A port makes a share for each ship's call, and a cluster could have 100,000 shares in its whole life. Much rested on shares never ending. A copy of the directory was a list that only grew. A group took
an id that it had never heard of for an empty share. Collections and references named a share by its name alone.

## What was chosen

**Three steps.** The directory marks the entry, the group logs the deletion, and the directory frees the name. With the name freed first, a process could find the new share empty while another still committed to the old one.
The server that was asked takes the steps at once, and the server that leads the share's group repeats them for any marked entry, so nothing depends on the caller.

**A prepared writer is waited for.** The group denies new attempts at once, but drops the share only when no prepared attempt writes it. So the share's log holds its part of every commit that touched it, and
a copy of it stays true at all later times. It can then leave a view at any moment, like a share that is closed, and frames, excerpts and shortcuts need no new rule.
The price is that a deletion waits for a commit in doubt. The other way, which was not built, ends the share at its closed time and discards the prepared part. Every source of frames would then have had to stop exactly there.

**Ids are never reused, and the deleted ones are kept as ranges.** A group must deny a deleted share for ever, as a gateway may have slept for any time. A tombstone for each share grows without bound, and one
that expires rests on time. The ids that are deleted in the whole cluster make at most one range more than there are live shares. A group's own deletions alone would not merge, so each brings along those of the
other groups that this one has not logged. A million deletions leave one range in the group (`DeletingTest`), and a whole directory of six shares in under 200 bytes (`SharesTest`).

**The hub hears from the group, and not from the directory.** A gateway's copy of the directory may be old, and opens must work while group 0 is down. The deletion is an entry without changes at the end of the share's feed.
An open already waits for the feed to pass a fresh round, so it cannot succeed on a share whose deletion has been confirmed. A request for a copy is answered with "no copy", since an empty one would tear views.
The directory is believed only when it lacks the id, which is final.

**The notice follows the last commits.** An application writes "departed" and deletes the share a few milliseconds later, which is well within a beat. So the gateway sends `Deleted` after the frame that reaches the
deletion, and both clients give a watcher the view from just before it in a call of its own. The notice has the deletion's time, and [a Java watcher gets a catch-up](../../bugs/a-frozen-watcher-missed-commits.md) if its view had not reached that.

**References hold a generation.** The id would have done within one cluster, but a restore gives new ids, and every stored reference would have changed its bytes. The generation is the number of deletions before the share was created,
plus the cluster's start time, so that a restored cluster begins above all in its backup. It is 0 and left out until the first deletion, so references from 0.2.0 keep their bytes and their equality. Backups carry it (format 2).

**Clients remember nothing.** Handles and collections hold an object that is marked when the share is deleted, and a watcher's list is the difference between two views. So nothing is kept for a deleted share that the application does not keep itself.

**The right is `admin` on the share.** `write` can create a share and empty it, but the tokens that exist should not gain the power to end one by an upgrade.

## What else had counted on shares never ending

These were found by reading.

- A late copy of the command that created a share brought it back. The command now names the highest id that its sender knew, and does nothing if a higher one has been deleted. That needs no state. (It was not enough, and [tickets](../../bugs/late-orders.md) have replaced it.)
- `Delete` and `Reopen` by name could reach a successor. `Reopen` would have applied the new share's net change to the old share's copy. Both name ids.
- An open with `create` first checked that the shares which the identity may not create exist, and then asked to create all. A deletion in between would have let a reader create one.
- A backup could take a cut from before objects were moved out of a share, and leave that share out because it had been deleted since. It now starts again after any deletion, and waits for one that has not finished.
- Deleting a large share adds a few bytes to the log, so no checkpoint was due, and the disk kept it. Dropped bytes now count towards the next checkpoint.

The first oracle of the simulation's act read its last snapshot just after resolving, and met a doubt that had yet to be lifted (seed 743). It now reads in a transaction, which waits.

My first test of the disk expected the whole folder to shrink. Only the checkpoint does at once. The log's old segments are shared by all groups, and go as new ones are begun.

## Measured

Three servers and one client process with 200 threads ran on one busy machine. Each thread created a share, committed 1 KB to it and to a lasting counter, and deleted it. A second connection opened every tenth.

| | |
|---|---|
| Shares created and deleted | 919,000 in 199 s, with no failure |
| One deletion alone, median | 5 ms, and 11 ms on servers that had just started |
| The client's heap, after 5,000 shares and after all | 26 MB both times |
| Each server's data folder at the end | 151 MB |
| One server's live heap, at the same two moments | 51 MB and 542 MB |

The large classes in that heap were the Raft logs and the feeds' tails, which have limits of their own. No class had an instance for each share. The run was not long enough to show the heap level off.

Traps 70, 72 and 73 are caught by seeds 20, 71 and 20. Trap 71, which drops a share under a prepared writer, survived 3,000 seeds: the writer still holds the closed time back, so no view is torn. A story catches it instead.

## Limits

- A gateway that is paused with a request to create a share in its socket may carry that out after the process has done so elsewhere and deleted the share. An empty share of that name then exists again.
- Each creation or deletion rewrites the whole directory on every server's disk, which takes longer the more shares there are.
- A move's seal was not reused. It may be called off and leaves a note for each share, and a deletion must do neither.
