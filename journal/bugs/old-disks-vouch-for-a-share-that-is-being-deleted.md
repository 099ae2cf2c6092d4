# A group on old disks vouches for a share that a deletion then strikes

Reports: none. Harm: lost data. State: fixed.

**Found by** a reviewer of [a fix](create-needs-the-directory.md).

**How it showed.** In a story. A group noted a ticket to delete a share, and was then [rolled back while no witness was heard](old-copies-start-a-stopped-group.md). A gateway with an old copy of the directory asked it to keep the share, as `create` does, and it agreed.
The order with the ticket then arrived, and deleted the share.

**Cause.** Only a forced group made up for the notes that its log may have lost.

**Fix.** Such a loss takes a majority of the voters, and each of them has read the directory since, as a replica that has restarted must before it votes.
So each leader asks a majority which versions of the directory their servers have, and vouches for no earlier one (`KnownVersions`).
A first attempt looked only at the leader's own copy. That failed for a leader which had run on, and had missed both the note and the directory's news.

**Cost.** Two small messages for each follower in each term, `AskVersion` and `Version`, which are new between servers. A leader vouches only from its first tick on, and not for a gateway that has yet to fetch what those servers had then.

**Test.** `ForkedDirectoryTest.aGroupOnAnOldDiskDoesNotVouchForAShareWhoseDeletionItHadNoted` and the story after it, which failed before the fix. Both ask the gateway directly. It was not tried on real servers.

**Review.** A tester only read the change, and found no fault.
