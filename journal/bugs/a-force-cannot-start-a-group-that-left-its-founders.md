# A force cannot start a group that has moved away from its founders

Reports: R11. Harm: hang. State: fixed.

**How it showed.** A group had moved, and its holders then lost their disks. The force was accepted, and no leader ever came.

**Cause.** A replica without a log takes the founders for the members. It was not among them, so it never stood.

**Fix.** If no holder answers with any log during the wait of a force, an empty replica takes the voters that a fresh directory wants as its founders. The first leader opens its term with an entry that names them, so restarts and newcomers find them in the log.

**Cost.** None. If the only log that is left is so old that most of its voters are gone, the group does not start from it, and not without it. The operator must stop that server, or empty it, and force again.

**Test.** `ForcingTest.aGroupThatHasLeftItsFoundersStartsFromEmptyDisks` and `soDoesAGroupWithOneReplica`, which failed before the fix. `emptyReplicasDoNotFoundAGroupAnewBesideOneThatHasItsLog` guards the fix itself. On real servers the first reproduction now starts.
