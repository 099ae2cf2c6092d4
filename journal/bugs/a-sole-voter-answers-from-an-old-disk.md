# A sole voter answers from an old disk

Reports: P10. Harm: lost data. State: partly fixed.

**How it showed.** In a cluster with one replica, a store came back with an old folder and served at once, while the other store and a client had seen later commits.

**Cause.** A sole voter has no other voter to ask, and could not tell an old disk from its own.

**Fix.** A folder whose files were copied [is noticed by itself](old-copies-start-a-stopped-group.md). For a volume that was rolled back, the other servers are witnesses: each store tells them how far its log has got, and asks them before it starts its replicas. If one remembers more, the groups count as incomplete. An answer that comes after the wait of one second stops the replicas.

If no server that has kept running is in reach, no fix is possible, as the start cannot be told from one after a loss of power. Witnesses also miss the last 100 ms.

**Cost.** Two new messages between servers, only in clusters with one replica. There, a start waits a second if a server is down, and a folder that was copied needs `force-rejoin`.

**Test.** `LostFilesTest.aSoleVoterDoesNotAnswerFromAnOldCopy` and the first two of `SoleVoterTest`, which failed before the fix. On real servers the first reproduction now breaks no promise. `SoleVoterTest.itStaysStoppedThoughNoServerRemembersMore` is expected to fail.

**For users.** With one replica, a server whose whole volume was rolled back to a snapshot answers from it until it hears from a server that has kept running and knows better.
