# The feed gave a share's deletion after its successor's first commit

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of several groups.

**How it showed.** One thread deleted a share, created it again in a hot group, and wrote to it. The feed had the new entry before the deletion, so mirrors dropped it. A deletion in the hot group also came before a commit that had been confirmed earlier.

**Cause.** A deletion takes a time, which no round learned or told.

**Fix.** The leader learns before it logs the deletion, and tells its time before it answers the directory, as [every time passes through a round](../decisions/cluster/every-time-has-a-round.md).

**Cost.** With several groups, a deletion takes two rounds more, and does not end without a majority of the keepers.

**Test.** `SuccessionTest` with `REPLACE_A_SHARE`, and a tenth of the simulation's seeds.
