# A lease could end, in the order of commits, before its holder's last confirmed commit

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of several groups.

**How it showed.** A worker committed its result in one group, and then closed its lease in another, which had a hot object. The result had the time 7095468, and the lease's end 7093912. So the past showed a job that was given up without its result.

**Cause.** A removal named the highest version of the set of stores, and went straight to the scheduler. It learned no time, and a hot group stamps up to 30 ms in the past.

**Fix.** A removal learns first, as [every time passes through a round](../decisions/cluster/every-time-has-a-round.md). It does so before it queues for a turn, so that no turn is held while the keepers answer.

**Cost.** With several groups, a lease ends one round later, and not at all without a majority of the keepers. One round serves all removals of a tick.

**Test.** `SuccessionTest` with `END_A_LEASE`, and a tenth of the simulation's seeds.
