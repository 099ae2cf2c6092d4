# With one replica, a group that has just moved goes back to its old server's log

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of operations.

**How it showed.** A server was drained, and all lost power about 150 ms after the new one took the lead. That one started with an empty folder. The group served again without a force, and lacked up to 17 confirmed commits.

**Cause.** A group of one has two voters during its move. The new leader removes the old server without telling it, and then commits alone. The old server still had both as voters, and won with the vote of the empty one.
An election fails if half of the voters are incomplete, but two voters were an exception to that.

**Fix.** The exception is gone (`Ballots.tooManyIncomplete`).

**Cost.** If either of the two loses its disk while both vote, the group now needs a force, though that may lose nothing. The survivor cannot tell whether the other had gone on alone.

**Test.** `LostFilesTest.aSoleVotersPredecessorDoesNotGoOnWithItsEmptyDiskWithoutAForce`, which failed before the fix. `aSoleVotersMoveNeedsNoForceAfterALossOfPowerAtAnyMoment` holds that a newcomer which has kept its disk does not count as incomplete.

**Review.** A tester repeated the reproduction on real servers, three times for a data group and once for the directory. Each time the group stayed stopped, though in one run another server was still starting at the last look. With its disk kept, it went on by itself and had every commit.
