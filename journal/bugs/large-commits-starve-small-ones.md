# Large commits starve small ones

Reports: K23. Harm: hang. State: partly fixed.

**Found by** the reviewer who gathered the known bugs, in the list of limits.

**For users.** While one large commit takes over 2 s to replicate, other calls to its group are refused, and no quota keeps one identity from filling the cluster.

**How it showed.** In the simulation, the servers' links carried 2.5 MB a second, and one process started 40 commits of 500 KB. All of those committed. Of another process's 200 small calls to another share, 103 ended as unknown and 16 were refused.

**Cause.** A gateway's window for a group counted attempts, and not their bytes. So a session could put many seconds of work into the links and the log, where everybody waits in one queue.

**Fix.** Each session has a window of bytes for its attempts of over 8 KB (`LargeAttempts`), and the rest wait in the gateway. It starts at 256 KB, grows while verdicts come within 0.4 s, and shrinks otherwise. One attempt always fits.

**Cost.** A load takes a few round trips to reach its full rate. Where a single large commit takes over 0.4 s, a session has only one under way at a time. We did not measure that on real imports.

**What is left.** One commit that takes seconds holds up its group for as long. Only [a commit that is logged in pieces](../large-commits.md) would end that. Many sessions each get a window, and an attempt that has or wants a turn passes it. A quota on data needs stored objects to have owners, which they do not.

**Test.** In `LargeCommitsTest`, the floods failed before, and the single commit is expected to fail.
