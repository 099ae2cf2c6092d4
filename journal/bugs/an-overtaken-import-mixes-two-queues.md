# An import that another has overtaken mixes two queues

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a reading of the code.

**How it showed.** An import paused in a large queue, and another replaced that with `--overwrite`. The first then added the rest of its jobs behind the second's, and both reported success.

**Cause.** Only the first transaction of a list or a queue looked at all of it.

**Fix.** Each later transaction writes only while [its note](an-append-keeps-an-import-from-finishing.md) is there. Without that, it goes on if the cluster has its items, as when the same file is imported twice at once, and otherwise fails.

**Cost.** The slower of two imports of one file fails if workers have already taken the jobs that it was about to write. It used to add them again.

**Since.** The fix has given way to [closed shares and single commits](../decisions/cli/closed-shares.md).

**Test.** `ImporterTest.aRunThatWasOvertakenAddsNothing`.
