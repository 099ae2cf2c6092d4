# A handoff in three hops

**Status: current,** but a follower now [sends one frame](a-turn-that-has-waited.md) for a turn. It builds on [counting-followers](../replication/counting-followers.md) and on [shortcut](../client/shortcut.md).

## The problem

The hot header is wanted every 10 ms. On 46 machines 0.5.0 handed it over in 9.2, so every hiccup became a backlog, and the header's p99 was infinite. The prototype took 4.0 to 4.3 ms there with four hops, and 3.4 to 3.5 with three.

With a hop h and an fsync f, the floor of four hops is 4h + f: holder, leader, follower, leader, next holder. A follower that counts the majority itself knows of the commit after 2h + f, so it could tell the next holder after 3h + f. Two hops would show a body what is not durable, which the promises forbid.

## Options

| | Sessions of a hot writer | New ways for data | What must be argued |
|---|---|---|---|
| The leader sends a sealed frame ahead, and two replicas each say that they have the batch, as in the prototype | 3 | The leader would make frames from decided batches, past its hub | That no process ever opens a frame of a lost batch, in two clients. The model's variation `GRANT_CARRIES_THE_ENTRY` shows how easy that is to get wrong |
| The leader tells one follower whom to send the grant | 2 | None | The leader must know the holder's lane on that follower. One slow disk delays the turn |
| **The leader's early grant names a time, and any replica's ordinary frame may bring it** | 3 | None | Nothing new: a view holds only what is committed, and turns are advice |
| The same, but the holder asks the followers only once it has the time | 3 | None | That is four hops again, and saves only the fsync |

We chose by this count, and built only the third.

## How it works

1. **The leader grants when it has decided the attempts ahead,** and no longer when it has applied them. The grant names the time of the last decided write. Its lease starts when the leader has applied that, so a slow disk makes no turn run out.
2. **Whoever is next asks the followers to keep it up to date** (`KeepUp`). It does not know its time yet, so it gets a frame with each batch, until the early grant (`TurnGrantedAt`) lets it say where to stop. A follower's hub is fed by its own replica while it gets such requests.
3. **The first frame that reaches the time begins the turn.** The leader's own frame and grant follow as before, and are all that a client of 0.5.0 uses. So a handoff takes the quickest of three ways.
4. **A grant for another gateway goes ahead too,** with the votes, through the follower that feeds it.
5. **The shortcuts to followers outlast an election.** Each is given the process's bookmarks ahead of any message, as a hello would be. So the way to the new leader is open, and its hub has the tails already.

[Several groups](a-turn-and-other-groups.md) came later. With five voters or a cluster that has not switched, no followers are named, and four hops remain. During a change of members the followers wait for the leader's notice, and the leader's frame wins.

## Figures

`ThreeHopsTest` counts hops in the simulation. Its disk takes about a third of a hop.

| | Hops for a handoff |
|---|---|
| A cluster that has not switched; five voters | 4.3 to 4.4 |
| Three voters, wherever the main session is | 3.4 to 3.5 |
| With one follower frozen | 3.6 |

`delayed.sh 1.5 hawser bench storm --writers 100`, on four cores of a busy machine, one run each: 4.85 ms before and 4.25 after, which is 1.14 and 0.96 times the floor of the same run. With a frozen leader both were normal after 0.67 s, so the open shortcuts gained nothing that this small run could show.

These are of `delayed.sh 1.5 hawser bench peak --scale 0.1 --rate 2.5 --gateways 3 --jvms 3` on 32 cores, one run of 22 s each. The first had a busier host, and the others have the rest of this release's changes too, with the yield and the entries by the shortcut.

| | Handoff | Floor | Ratio | The header's visible p99 |
|---|---|---|---|---|
| Before | 8.65 | 6.49 | 1.33 | 246 |
| After | 5.69 | 4.99 | 1.14 | 95 |
| With `--fault stutter-clients` | 6.18 | 4.86 | 1.27 | 76 |
| With 200 calls a second on the header, of which 184 commit | 5.42 | 5.23 | 1.04 | never |

**So the goal of 0.95 is missed, and so is that of 200 a second.** Then each change was switched within a run, with a queue that never emptied. These are mean handoffs in ms, off and on. The 46 machines had very bad hosts, with a floor of 13 ms, and their phases lasted 4 to 32 s, so the slower switches are uncertain.

| | One machine | With stuttering clients | 46 machines |
|---|---|---|---|
| Frames from followers | 5.57; 4.69 | 6.07; 5.15 | 20.1; 18.7 |
| Races by a shorter lease | 5.15; 5.03 | 5.73; 5.41 | 19.0; 19.8 |
| [The entries by the shortcut](../client/entries-by-shortcut.md), not kept | 5.13; 5.06 | 5.75; 5.40 | 17.2; 22.2 |
| The yield, not kept | 5.08; 5.11 | 5.72; 5.43 | 19.0; 19.8 |

Of the 4.69 ms, three hops are 2.25, and the holder's run 0.3. The log's round takes 3.1 ms there, of which 1.5 are its hops, so most of what is left lies in the fsync and in the threads around it. On the 46 machines the holder's run took 1.8 ms.

[switches-and-stamps.patch](three-hops/switches-and-stamps.patch) switches each change within a run, and [stamps.py](three-hops/stamps.py) prints the result.

## What it costs

- A hot writer has three shortcuts and not one, and replaces all of them when its shares change.
- Each follower's hub keeps the tails of the hot writers' shares. At the port's peak that is 16 to 22% of a core, as on the leader.
- The next holder gets about ten small frames where it got three, and drops the entries that come twice.

## Checks

`counting.pml` has the holder, as `HOLDER`. Traps 270 and 271 are mistakes in taking an early grant and a follower's frame, and seeds 2 and 7 catch them, so the random runs do take this way. `ShortcutTest` catches trap 272, in which an attempt lacks the bookmark of the frame that it rests on.

## What went wrong

- **The client's loop yielded for up to 1 ms while a hot holder's body ran** ([yield.patch](three-hops/yield.patch)), as each woken thread waited about that long for a core on the real machines. The run took 1.75 ms without it and 1.79 with it. And beside busy processes it halved a client's rate, from 111 to 129 commits a second to 52 to 57, since each yield gave away a whole time slice.
  Running the body on the loop would save that wait, but a body that takes a lock could then stop every connection of the process.
- **A grant was sent late, or not at all.** We took "is in the list of tickets whose lanes are told again" for "has been granted ahead". A ticket that had been put off is in that list too. Three scenarios across groups caught it.
- **A grant could pass the denial that had led to it,** when the follower had the batch already. The lane took it for a stranger's and withdrew it, which cost 300 ms. A maximum of 329 ms in a calm simulation showed it. The votes are now sent first.
- **The open shortcuts were closed after an election all the same.** A new leader's first grants have no hint, so the process took the key for cooled. It now waits a second before it believes that.
