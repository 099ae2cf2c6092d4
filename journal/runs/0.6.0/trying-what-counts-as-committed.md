# Trying what counts as committed, the turns and the shadow

A second pair of eyes read and tried [the followers' count](../../decisions/replication/counting-followers.md), [three hops](../../decisions/store/three-hops.md), [late holders](../../decisions/store/late-holders.md) and [the shadow](../../decisions/host/shadow-leaders.md), on three cores.
It found no loss and no wrong answer, and one regression of speed.

## The regression

During a rolling upgrade, the new client made 169 commits a second on its hot object, and the client of 0.5.0 made 264 on another beside it. The new one's loop yielded while a holder's body ran, and on busy cores each yield gave a whole time slice away. That has been taken out.

| `storm`, 12 writers, commits a second in three rounds | With the yield | Without | 0.5.0's client |
|---|---|---|---|
| Side by side, with two other busy JVMs | 57; 52; 52 | 129; 111; 116 | 113; 105; 117 |
| In turn, with no other load | 428; 480; 478 | 459; 520; 473 | |

## A leader that is behind what is confirmed

A deposed leader always was behind, so each answer that must be the latest already waits for a batch. A sibling of [the reader's time](../../bugs/a-reader-gets-a-time-below-a-confirmed-commit.md) would have to read the state *before* that batch, and use it afterwards. We followed the messages of `Leader.handle` with that question.

| What is read on arrival | Why no answer is wrong |
|---|---|
| `FindCommit`, `AskKept`, `AskCopy` | A leader that lacks something stays silent, and is asked again |
| A stale read, `AskDecided`, an extract that need not be the latest | No later batch can undo them |
| An absent share, an index that is not whole | The refusal says nothing of the data |
| Whether an attempt is too much work | It goes by the sizes of the applied objects. So an attempt that searches over 128 MiB can be refused just after a commit that has shrunk them. It applies nothing, and we left it |

- **`RequestsAheadOfTheLeaderTest`** has one follower confirm a commit that no other replica has applied. Twelve kinds of request then begin, at each of the three servers, and the leader catches up, or it dies, or that follower does. All found the commit. The test fails for the old bug, and if `fetch` or `find` does not wait for a batch.
- **No fault of the simulation held that window open.** Harsh seeds now have one, in which acknowledgements come 2 to 80 ms late.
- We ran 690 seeds with that fault on throughout, three replicas, nearly always one crowded group, and shadows that play from five commits a second. Nearly half were harsh, and all passed. With the old bug put back, 3 of the first 10 failed. Another 295 ordinary and harsh seeds passed too.
- Seed 84 had failed once before that bug's fix, on a build that we could not make again: it passes at the fix's parent and at eight other commits. It had three replicas and one crowded group, and a reader whose time was its snapshot's and equalled a confirmed commit's. So we take it for the same bug.

## What else held

- **Slow processes get their turns.** In the simulation, one process joined twelve quick writers with up to 150 ms of distance each way, a body's lag of up to 60 ms, or a starved loop. No call failed, and none took more than three runs.
- **A rolling upgrade from 0.5.0** under hot writers of both releases, and then a freeze of each server, left no call unfinished and showed no violation.
- **`audit --rush`** kept every promise that it exercised, for 100 s with the default faults, and for 120 s with TLS, tokens and TypeScript clients.
- **Shadows** played beside 11,000 commits a second and a killed leader, in heaps of 384 MB, and logged no failure. Of the real server they reach only the roster, whose methods change nothing.
- **The short cut past the pending writes** is sound, as each write is noted with a time after its batch's start, also that of a prepared attempt that commits earlier.

## What was not tried

- Five voters, a change of members and a failed fsync were only read, beside the authors' tests and the seeds.
- With two groups on real servers no shadow played within 22 s, so only the simulation has run one beside several groups.
- The simulation's loops do not let tasks pass each other. `executeFirst` was read, and ran in the audits.
- A follower whose shadow has failed while it read a sample goes on asking for samples, every 2 s. That only costs its leader the copying.
