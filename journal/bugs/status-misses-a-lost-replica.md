# `status` and `/ready` see nothing when every group has lost a replica

Reports: H6. Harm: wrong answer. State: fixed.

**Found by** the reviewer of the host.

**How it showed.** A server that still held replicas was restarted without the role `store`. All seemed well, and the next restart stopped every group. A replica that had stopped after a force was not reported either.

**Cause.** `status` had no problem for a server that answers but runs no replica, or only a stopped one. A server without the role counted as caught up.

**Fix.** `status` reports both, and says what to do. A server without the role is not ready while it holds replicas. `drain` still exits with 0 if it could move only the leaders, as that is a documented use, and the guide now says to read its answer.

**Cost.** The gateway of such a server is not ready, so no process is referred to it.

**Test.** `DataFolderTest.aHolderThatRunsWithoutTheRoleOfAStoreIsNotReadyAndIsReported` and `aReplicaWithCommitsThatAForcedGroupLostStopsAndIsReported`, which failed before the fix. On real servers `status` now exits with 3, and the server is not ready.

**Review.** A second person reran the case on real servers, and in the simulation cut one server's replicas off in five ways, also after a restart and with an empty disk. One went unreported: a replica of the directory, whose log is quiet, so that it never fell behind. `status` now says that a voter is far behind also if it hears no leader while its group has one, and its server is not ready. `CutOffReplicaTest` failed before.
