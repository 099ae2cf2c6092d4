# Recovery into a new cluster

**Status: current.**

## The problem

`force-rejoin` made a group go on without some of its commits, under its old identity. Every part then had to tell two histories apart, and about 30 bugs came of that.
It also tore commits in silence: after a force a moved container was in the yard and on the berth, and `status` named no problem. [Deleting it](../replication/deleting-the-force.md) needs another way out of a lost majority.
And as an empty disk no longer votes, one lost disk during a cold start needs that way too. So it must be quick, and must lose nothing in that case and say so.

## Options

| Option | Why not, or why |
|---|---|
| Write a backup from the folders, and restore it | A restore is made of transactions. It gives shares new ids and objects new times, and has no outcomes, so no client could carry on, and every unknown would expire. It would have needed a second backup format. Not built. |
| One server starts as the sole voter of everything, and the others catch up | One step fewer. But one heap must hold all groups, the first commits are confirmed on one disk, and the other servers start empty, so an old server that greets them can claim them. Not built. |
| Read the folders over the network | A second protocol, with its own security, that runs once in years. Not built. |
| Copy the folders to one machine | A copy cannot be told from an old copy, so nothing could ever be claimed. The verdict has to be made where the folder is. |
| **Seal each folder into a file, build one file, install it everywhere** | Chosen. Three commands, and files that any tool can carry. Every founder starts from the same checkpoint, which is an ordinary cold start, so no running code knows of recoveries. |

Smaller choices:

- **The seal renames the label.** That is one atomic step, and release 0.3.0, which knows no seal, refuses a log without a label.
- **The new id is random,** not a hash of the inputs. With a hash, building again a week later would make an old state under the living cluster's id.
- **The directory's floors start at the checkpoints.** A server that was not installed is then an incomplete replica, and not a founder that may start an empty group.
- **Time leaps by a year.** The folders cannot know how far the time of unsealed servers has gone, and an id that is born there must not resolve as nothing written. A JavaScript number holds 285 years of microseconds. The leap ends the retention of deletes, so a returning client may fetch a share afresh. Outcomes age by running time, and stay.
- **`--accept-data-loss` takes the groups that the report names,** so that no runbook can accept a loss which nobody has read.
- **After a loss, the shares that may lack commits are closed.** Cutting all groups back to one time would tear nothing, but checkpoints have no older versions, and it would throw away sound commits. Closing only the named torn commits' shares is not enough: outcomes are forgotten, and do not name shares.
  A container in two slots always has one of them in a share that lacks a commit, so those are what is closed.
- **Moves and deletions are ended offline,** by one rule for both cases: the latest whole copy wins. After a loss two groups may serve a share, or none, and no running code mends that any more.

## When nothing is lost

The argument is Raft's own, and is in `Survivors`. It uses the voters of the best log's last entry of members, committed or not, and not the directory's, which lag.
A log's tail does not count towards the time through which a group is reported complete, as a deposed leader's tail can have later times than the true log.

It cannot see a volume that was rolled back if no sealed folder remembers more. That is the edge of the fault model. A client that has seen more still stops the new group with its bookmark.

## Wrong guesses

- I took every command in a log for the state machine's. Leaders also log empty ones, to prove that they lead, and the first real folder failed on one.
- I first called off every move that was under way. The saved folders of 0.3.0 showed that this forgets an operator's order that had been confirmed. The move now begins again.
- I decided prepared attempts at each group's last logged time, and leapt afterwards. A leader pledges up to 25 ms beyond its log, so a client that moved over had a view above the entry that lifted a doubt, and kept that doubt for ever. The third seed with surviving clients found it.
- A client closes once all its given addresses lead to another cluster. After it had moved over at a learned address, those could all be old servers, and its next reconnection closed it. The address that welcomed it now counts too.
- The report printed ids in the servers' form, which an operator could not have found in an application's log. The simulation noticed, by failing to match them.

## What the simulation shows

Of 1,500 new runs of `Disaster`, 975 claimed no loss, 521 named one (124 with torn commits, 61 with a lost move), and 4 had no directory. All passed. To see that the act can fail, I broke the code five ways, and ran 80 seeds each:

| Change | Runs that fail |
|---|---|
| One sound voter counts as a majority | 13 |
| A data group's log ends where it is known to be committed | 5 |
| Ids resolve after a loss as they do without one | 28 |
| No commit is named as torn | 1 |
| A group keeps the old cluster's version of the set of stores | 12 |

The last was a real bug for some minutes, when that set was new: the recovered cluster then answered nobody.

## Time


2,000,000 objects of 256 bytes in 400 shares and 6 groups, on three servers with heaps of 3.8 GB, killed after 25 s of commits across groups. One disk was removed. All processes shared four cores of a machine whose load was 53 to 61, with Java 17, and the files were in the page cache.
The two seals ran side by side, and so did the three installations. Each run recovered the result of the one before. Seconds from the first command:

| Run | Sealed | Built | Installed | First read | `status` is well |
|---|---|---|---|---|---|
| 1 | 3.1 | 9.0 | 11.6 | 18.1 | 20.6 |
| 2 | 2.3 | 7.4 | 9.6 | 17.5 | 20.7 |
| 3 | 3.1 | 9.5 | 12.2 | 20.4 | 23.7 |

A sealed file had 579 MB and the recovered one 567 MB. `seal` ran in a heap of 1 GB, `build` in 2 GB and `install` in 256 MB. Afterwards all objects were there, and the counters added up.
Copying between machines was not measured. At 1 Gbit/s each file takes 5 s. A port at full load also has up to an hour of outcomes, which these runs lacked.

## What it costs

Healthy groups stop too. `build` holds all groups in one heap, so ten ports need a large machine. A replacement for a lost server must be there, or be left out, before the cluster serves.

## The time with one log

Three servers with one data group imported [2 million containers](../cli/backups-and-imports/containers.py) into 380 shares, and were killed at once. One folder was deleted. All steps ran on the same four cores of a machine with a load of over 130, in one run, and no file had to be copied.

| Step | Seconds |
|---|---|
| `seal` of two folders at once, to 244 MB each | 3 |
| `build`, to 346 MB | 6 |
| `install` in three folders at once | 4 |
| Until all three servers were ready | 15 |
| In all | 28 |

An export then had all 2,000,000 containers.
