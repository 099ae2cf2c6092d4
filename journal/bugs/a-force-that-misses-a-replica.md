# A force whose order misses a replica leaves its group stopped

Reports: none. Harm: hang. State: open.

**How it showed.** In a story, the order of a `force-rejoin` was lost on its way to one of two running replicas. The command succeeded, and the directory stayed stopped until it was given again.

**Cause.** The fix for [replaced runs](a-replaced-run-wakes-and-counts.md) has a replica count a forced vote only once it has had the order itself, and the order is sent once. We kept that fix, as the bug that it mends loses commits.

**Fix.** Not tried yet. The gateway could repeat the order until each replica has acknowledged it.

**Cost.** None yet.

**Test.** `ForkedDirectoryTest.aForceCountsAlsoIfItsOrderMissesTheReplicaThatWins` is the story as it was before that fix, and is expected to fail.

**For users.** If a network fault keeps a `force-rejoin` from one replica, the group may stay stopped until the command is given again.
