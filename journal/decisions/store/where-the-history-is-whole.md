# Where the history is whole

**Status: current.** The old rules for version 8 went in 0.6.0 ([leaving-old-versions](../cluster/leaving-old-versions.md)).

## The problem

Readers, the status and planned changes each decided for themselves whether history was missing, mostly on one store's word that it had nothing left to fetch. That word was false whenever the store was cut off, full, a former holder, or not the store that mattered. Three losses and several wrong answers came of it.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What a store says | Its `Coverage` of a group: the blocks that it has, the holes that it would fill, and how far its own log has been replayed | A conclusion rests on whom the store hears, which the asker cannot check |
| Who concludes | `GroupCoverage`, a pure function of those and the group's holders | |
| How stores hear of each other | They ask, and only while a change waits, a disk is small or there are consumers. An answer is dated by its question | A late heartbeat would pass for news, and two full stores could each drop what the other seemed to keep |
| A hole or an end | A hole is a gap unless most holders have given its blocks up | By the files alone, a drained store's leftovers look like the history before a loss |
| A dead store among the wanted | A move needs a majority of them, and all that are up | If it needed all, two dead stores could keep each other from being replaced |

None of the alternatives was built.

`Starts` and `GroupRead` ask for readers, `KnownLoss` for the status, `Handover` for moves and merges, and `LastCopy` for full disks.

While a cluster still writes version 8, stores cannot be asked. Moves and full disks then go by the old rules, and a store's `Lacking` stands for a coverage of one span.
