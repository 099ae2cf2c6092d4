# Resolving a pile of unknown outcomes

**Status: current.**

## The problem

In [a fault run](../../runs/0.2.0/operator-drill.md#the-third-drill) on a starved machine, some 600 unknown outcomes took 18.6 s to resolve, and 5 are allowed. We blamed the machine, and a second run on a quieter one passed.

**The system was at fault.** A lane pursued 64 ids at a time, a limit from [an earlier collapse](../verify/measuring-visibility.md#what-the-first-runs-found). Each id held its place through a round of the directory, often the wait for the one
before it too, and then a round of every group. So 600 ids took ten such waves, one after another. With rounds of milliseconds nobody notices. The test's own client asks 256 at a time, and was not the limit.

## What we changed

- An id joins the directory's next round as soon as it is asked about. That is one command however many share it, so there was nothing to limit.
- A lane then pursues 1,024 in the groups, and a leader takes 4,096. A fence is a few bytes of a batch.
- The collapse came from repeats. So while over 256 are pursued they are repeated more rarely, and a lane repeats at most 1,280 ids a second. It was 320. A lone id is repeated as often as before.

One message for many ids would save some processor time, but no round. We did not build it. Nor did we repeat the run that collapsed, from before clients held work back.

## Measured

In the simulation (`PileOfUnknownsTest`): six groups, one of three servers dead, and 50 to 100 ms for each hop.

| Ids asked about at once | 1 | 64 | 600 | 1,000 |
|---|---|---|---|---|
| Before | 0.9 s | 1.3 | 9.7 | Some were still unknown after 10 |
| After | 0.9 s | 1.3 | 1.6 | 1.7 |

With real processes: `torture --servers 6 --zones 3 --changes --seed 2 --clients 3 --duration 90s`, all on two cores that other work used too, at load averages of 90 to 175. One run each.

| | With a zone out | A later pile | Result |
|---|---|---|---|
| Before | About 165 unknowns, **8.7 s** | 323 in **5.3 s** | Failed. The cluster was also once not whole after 60 s, as `status` got no answer in time |
| After | About 79, within 2.7 s | 466 in 2.7 s | No violation |

The piles differ, as timing decides them. We did not look into the unanswered `status`, and this change does nothing for it. A resolution still takes two or three rounds, so where a round takes seconds it will miss 5 s.
