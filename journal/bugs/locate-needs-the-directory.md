# `locate` of an existing share failed while the directory was down

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of groups, as a lead. The table of requests in every state then showed it.

**How it showed.** With no majority in group 0, `locate` of a healthy share failed as unavailable, though existing shares should work.

**Cause.** The gateway asked only the directory. A first guess was that it must, since a deletion is aimed by the answer and a gateway's copy may be stale. But a group can vouch for such a copy, as it already does for `create`.

**Fix.** If the directory is slow, the gateway also asks the share's group to vouch that the share has not left it, and that no ticket to delete it can be in force. The share then still has its name. During a move both groups are asked, and the one that vouches is the answer. A name that the copy lacks, or whose deletion has been asked for, still needs the directory.

**Cost.** One batch of the group's log for each such call, and only while the directory is slow. No format changes.

**Test.** `RequestsInEveryStateTest.onlyWhatTheManualNamesFails`, `locateFollowsAMoveThatEndsWhileTheDirectoryIsDown` there, and `LateOrdersTest.aGatewayWithAnOldCopyLocatesAShareOnlyUntilItIsDeleted` fail without the fix. It was not tried on real servers.
