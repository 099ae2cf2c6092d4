# Large commits starve small ones

Reports: K23. Harm: hang. State: fixed.

**Found by** the reviewer who gathered the known bugs, in the list of limits.

**How it showed.** In the simulation, the servers' links carried 2.5 MB a second, and one process started 40 commits of 500 KB. All of those committed. Of another process's 200 small calls to another share, 103 ended as unknown and 16 were refused.

**Cause.** A gateway's window for a group counted attempts, and not their bytes. So a session could put many seconds of work into the links and the log, where everybody waits in one queue.

**Fix.** Each session has a window of bytes for its attempts of over 8 KB (`LargeAttempts`), and the rest wait in the gateway. It starts at 256 KB, grows while verdicts come within 0.4 s, and shrinks otherwise. One attempt always fits.

**Cost.** A load takes a few round trips to reach its full rate. Where a single large commit takes over 0.4 s, a session has only one under way at a time. We did not measure that on real imports.

**One commit that takes seconds.** The polls by which a gateway judges a group are answered through its log, and the answers travel behind its feed. So 5 MB on those links made the group count as lost, and calls were refused with most of their time left.
The gateway also sent the commit four times more, the first as soon as it had arrived, and small commits waited behind those copies.

A leader now sends a sign of life ahead of the queues while a batch is slow but getting on: its commit index moves, or a majority answers and is being sent large entries for the first time. It does so too while a large feed is on its way. A gateway repeats a large attempt only once a later poll has been answered.
A large attempt that really is lost is thus repeated up to one poll later.

**What is no bug.** Small commits still wait behind a large one, as one log orders both. Only [a commit that is logged in pieces](../decisions/store/large-commits.md) would shorten that. No promise names a quota on an identity's commits or data.
A large commit to a group that has just been lost holds its session's window until the group is given up, which are the 2 s for which views stand still too.

**Test.** In `LargeCommitsTest`, the floods and the single commits failed before.
