# A restore to a time of day goes by the clock of the backup's machine

Reports: a review. Harm: wrong answer. State: fixed.

**Found by** reasoning about [continuous backups](../decisions/cli/backups-and-imports.md).

**Cause.** Commits have the servers' stamps, but a base was dated by the backup's machine, and the date chose the base. If that clock was behind, a restore to just before a copied base got later commits. If it was ahead, the search ended at the next base, and left commits out. Dates were also rounded down to milliseconds.

**Fix.** A copied base is dated no earlier than the stamp of its last commit, which a bisection of the history finds. Dates are rounded up. A search goes on through later bases until the servers' stamps end it. Neither files nor messages have changed, so a base that was copied before the fix keeps its date.

**Second fix.** Where there is no commit, there is no stamp. So a clock that was ahead made an idle folder seem to reach further than it did, and one that was behind let an index or an unwritten share come or go too early. From version 8 of the clients' wire, `Present` has the gateway's time of day, and that dates copies and increments.

The leaders' own time of day would have taken a new version of the servers' wire, and gained little: the lead moves, so stamps are only ever as good as the agreement of the servers' clocks. The first fix stays, as it keeps the commits right where a gateway's clock differs from a leader's. A gateway of version 7 tells no time, and the backup then uses its own.

**Test.** `RestorePointTest`, and in `FeedTest`, `aCopyIsNotDatedBeforeItsLastCommitThoughTheClocksAreNowBehind` and `anIdleClustersCopyAndIncrementsAreDatedByTheServers`.
