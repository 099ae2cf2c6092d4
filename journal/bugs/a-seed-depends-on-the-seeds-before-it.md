# A seed of the simulation depended on the seeds before it

Reports: K30, K32. Harm: broken promise. State: fixed.

**Found by** a review of the journal, which ran one seed twice in one JVM.

**How it showed.** Seed 12,300,740 failed in a search, and passed when it was replayed alone.

**Cause.** The library remembers for each record class whether it has met unknown fields. All seeds shared `TwoPrograms.OldBox`. So once one seed had met the newer field, the older program of every later seed was refused before its put reached a leader.

**Fix.** Each run loads that class afresh. So later seeds also test the leader's check again.

**What it does not explain.** Seed 84 once [broke the order of times](../runs/0.6.0/trying-what-counts-as-committed.md), on a build that nobody could make again. It passes in either state of that memory, so there is nothing left to trace it by.

**Cost.** None.

**Test.** `TwoRunsTest`, in which seed 2002 had 825 commits and then 484.
