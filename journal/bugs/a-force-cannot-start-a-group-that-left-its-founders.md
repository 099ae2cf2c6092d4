# A force cannot start a group that has moved away from its founders

Reports: R11. Harm: hang. State: partly fixed.

**How it showed.** A group had moved, and its holders then lost their disks. The force was accepted, and no leader ever came.

**Cause.** A replica without a log takes the founders for the members. It was not among them, so it never stood.

**Fix.** If no holder answers with any log during the wait of a force, an empty replica takes the voters that a fresh directory wants as its founders. The first leader opens its term with an entry that names them, so restarts and newcomers find them in the log.

If the only log that is left is so old that most of its voters are gone, the group does not start from it, and not without it. No fix for that was tried. The forced replica with the best log would have to log the wanted voters by itself, and that is safe only if no two do so with different voters.

**For users.** If the only replica of a group that has any data is so old that most of the voters it knows no longer hold the group, `force-rejoin` does not start the group until that server is stopped or emptied.

**Cost.** None.

**Test.** `ForcingTest.aGroupThatHasLeftItsFoundersStartsFromEmptyDisks` and `soDoesAGroupWithOneReplica`, which failed before the fix. `emptyReplicasDoNotFoundAGroupAnewBesideOneThatHasItsLog` guards the fix itself. On real servers the first reproduction now starts. `aGroupStartsThoughItsOnlyLogNamesVotersThatAreGone` is expected to fail.

**Review.** A second person confirmed the case that is left, and added its expected failure. By reading, a holder with a log that is silent during the wait is passed over, as the operator has accepted, and stops when it returns.
