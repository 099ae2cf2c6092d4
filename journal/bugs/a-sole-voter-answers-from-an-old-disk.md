# A sole voter answers from an old disk

Reports: P10. Harm: lost data. State: fixed.

**Found by** the independent checker of the promises.

**How it showed.** In a cluster with one replica, a store came back with an old folder and served at once, while the other store and a client had seen later commits.

**Cause.** A sole voter has no other voter to ask, and could not tell an old disk from its own.

**Fix.** A folder whose files were copied [is noticed by itself](old-copies-start-a-stopped-group.md). For a volume that was rolled back, the other servers are witnesses: each store tells them how far its log has got, which they save, and asks them before it starts its replicas. If one remembers more, the groups count as incomplete. An answer that comes after the wait of one second stops the replicas.

A store that has run on out of reach may have written as many flushes as it had lost. So every server also [remembers how far each group has committed](old-copies-start-a-stopped-group.md), which no later write makes up for, and the group stops at the first contact.

**What is left, and is given up.** While no server that remembers more is in reach, no fix is possible, as the start cannot be told from one after a loss of power. Witnesses also miss the last 100 ms, and the last second before a crash of their own, and a group that has had 16,384 elections since can no longer tell.

**Cost.** Three new messages between servers, and a small file that every server replaces once a second. With one replica, a start waits a second if a server is down, and a folder that was copied needs `force-rejoin`.

**Test.** `LostFilesTest.aSoleVoterDoesNotAnswerFromAnOldCopy` and the first three of `SoleVoterTest`, which failed before the fix. So did `LateWitnessTest.itDoesSoThoughItHasOutgrownWhatWasLostAndRestarted`, before the second part. On real servers the first reproduction now breaks no promise. `SoleVoterTest.itStaysStoppedThoughNoServerRemembersMore` is expected to fail.

**Review.** A second person found that the argument went too far: witnesses forgot everything when they restarted, so stopping the cluster, rolling one volume back and starting it went unnoticed. That was the expected failure. Witnesses now save what they know, and the story passes as `itStaysStoppedThoughTheOthersHaveRestartedToo`. The expected failure now rolls back all volumes.

**Review.** Seed 179 of `SeedsTest` showed a false alarm. A server with a new disk restarted within a second, before it had saved that the disk was trusted, and a witness still remembered the old one. Two such servers stopped their groups.
The trust is now saved at the first tick, and the seed passes with the same losses of disks. A disk without the file now counts as new, so a restart before that tick raises no alarm either. `LateWitnessTest.aNewDiskThatRestartsWithinItsFirstTickIsNotCalledOld` removes the file to get there, and failed before.

**Closed** by [three later rules](../decisions/replication/votes-and-witnesses.md), which replace what this page says of forces, timeouts and expected failures. A sole voter now waits, without a timeout, for half of the other stores, and a client's bookmark stops it too. `AwaitedWitnessTest` and `SoleVoterTest` hold both. What remains is [a rollback without a witness](a-rollback-without-a-witness.md). The expected failures have become [tests of the cure or of that edge](../changed-tests/witnesses.md#the-expected-failures).
