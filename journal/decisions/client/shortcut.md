# A shortcut for turns

**Status: current.** [handoff](../store/handoff.md), [one-group-handoff](../store/one-group-handoff.md) and [three-hops](../store/three-hops.md) build on it.

## The problem

A handoff of the hot header took six hops: process, gateway, leader, follower, leader, gateway, process. Between our machines each is
about a millisecond, and the handoff must stay under about six ([hot-handoff](../store/hot-handoff.md)). Two of the hops are only there because the
process's gateway is not on the leader's server.

## Options

| | Why not, or why |
|---|---|
| Run the turn's body on the leader's copy of that one share | The body would be ahead of the process's view, and promise 3 would need new words. Not built. |
| Move the contenders' sessions to the leader's server | It would have to send all their frames: more than we ever saw one of these machines send. Not built. |
| **A second session there, which gets frames only on demand** | It is an ordinary session, so the server needs no new argument. The client must merge two streams of frames. Chosen. |

The merge is small because a share's entries are the same at every gateway, and a frame is all the entries between two times. So the process
drops what is at or below its view (`Intake`). Wherever that is not enough, it gives up a session and does not reason further: a catch-up has no times to trim by,
and a change of the open shares would make the two streams cover different things.

Other choices, by reasoning and not by measurement:

- **Hot means handed on often between processes**, not "had a long queue". Once the shortcut works the header's queue is short, and that test would turn it off again.
  Counting every turn would let one process keep a key hot by itself, since it asks for turns on hot keys without losing first.
- **A new shortcut is not used until its pulse names no share.** Its gateway may have to copy shares first, and a turn that waited for that would hold up the whole queue.
- **A queued turn gets a frame at once**, so that the frame that others wait behind has little in it.
- **A refusal on the shortcut is not final.** The leader's server may be cut off or full while the main gateway is not.

## Figures

One machine, over loopback, where a hop costs little. It was very busy, and each figure is one run of 10-20 s, so only large differences mean anything.

| | `--no-shortcuts` | With shortcuts |
|---|---|---|
| `peak --scale 0.1`: header confirmed, p50 | 16.5 ms | 11.1 ms |
| The same run's `status`, p50, as a measure of the noise | 12.9 ms | 10.5 ms |
| `storm`, commits a second, in two pairs of runs | 369, 520 | 347, 506 |
| `storm`, one later pair, with loops that poll for a near turn | 648 | 835 |

`storm` gained nothing until the waking of threads was out of the handoff. It also pays the most: its 400 writers always queue, and each tells its shortcut of its view ten times a second. Without
that, each grant would bring the whole round's entries a second time. With it, in the simulation, 60 such writers were sent each entry 1.23 times.

## Can the simulation see it?

Yes. In 150 seeds, 1,600 turns went by a shortcut and 2,569 frames were merged. 79 shortcuts ended with a turn or an attempt out, 14 met a catch-up, and 6 main
sessions were ended for one. Since then, some runs also have every process rewrite one object all through the faults. Traps 31 to 33
([simulation](../verify/simulation.md#traps)) are mistakes in the merge, and all are caught.

A shortcut's frame rarely arrives in the middle of a main frame there, as frames are small. `ShortcutTest` has that story.

## What 100,000 seeds found

The simulation's bound on waiting failed in 7 of 100,000 seeds. In those that we replayed, a catch-up had ended a session while a turn was out. The process then paused for up to 40 ms, as if its gateway had failed,
and queued again as a newcomer, as no gateway had told it its rank yet. It now resumes at once at the same gateway, and uses the view in which it first asked as its rank.
One seed had another cause: just after a partition, a gateway held an attempt for 92 ms for want of an announcement from a leader that had just answered it. With both mended, the same 100,000 pass.

[hot-handoff](../store/hot-handoff.md#second-attempt) has the shortcut's figures across machines.
