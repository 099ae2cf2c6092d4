# A force of the directory is forgotten if all its replicas restart

Reports: none. Harm: lost data. State: fixed.

**Found by** the author of 42f2ca28, while working on other fixes.

**How it showed.** In a story, all replicas of the directory took an order to force them, and restarted before a leader had logged its era. A new share then got the id of one that the force had lost.

**Cause.** Only the replicas' memory knew of the force until it was logged. Without that mark no ids were skipped, and a server with the lost versions would have been taken for the true history.

**Fix.** Each era of the directory notes its term. A forced replica skips terms durably before it accepts any loss, so an era that begins 1,000 terms or more after the last counts as forced too.

**Cost.** One more number in the directory's history, and in the command that begins an era.

**Test.** `ForkedDirectoryTest.aForceCountsThoughAllReplicasRestartBeforeItIsLogged`, which failed before the fix.

The bounds on the lists of eras were tried as well, and needed no fix. A group takes no bookmark from a forgotten era on trust (`ErasTest`). A copy of the directory that is older than all 1,024 eras is replaced whole, and its process is closed (`ForkedDirectoryTest.aCopyThatIsOlderThanAllErasIsReplacedWholeAndNeverBuiltUpon`).
Such a copy [no longer stops a fork of the directory](former-voters-revive-a-group.md), but its server still stops a data group that has lost commits.

**Review.** A second person read the rule, and ran 1,200 random runs with repeated forces of all groups and a gateway that slept through some. Nothing failed.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
