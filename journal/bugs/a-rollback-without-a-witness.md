# A rollback without a witness goes unnoticed

Reports: K8. Harm: lost data. State: open.

**Found by** a review of the journal.

**How it shows.** Most of a group's volumes are put back from snapshots, and nobody in reach remembers anything later. The group serves without the commits since then. [Three gaps of the witnesses](witnesses-miss-what-they-could-know.md) have been closed.

**The argument, checked by somebody who did not write it.** [It](../../docs/promises.md#the-edge-of-the-fault-model) holds: such a start has the same bytes and messages as one after a loss of power at the time of the snapshots. Two things that it leaves unsaid do not help. A clock shows that time has passed, but so it does after a long outage. And a counter outside the volumes, in hardware or in another service, is only one more witness that every cold start would need.

The argument covers only those who have no evidence, so we went through what a witness can still lack.

| It lacks | Why that stays |
|---|---|
| A server: the last 1.1 s before its own crash | Saving more often narrows this, at two more fsyncs each time beside the log's, and never closes it. Only a commit that waits for the witness's disk would, and that witness is then a replica. It matters only if the snapshots were taken in that time or later |
| A process: a commit whose bookmark had yet to come when it lost its gateway | The bookmark follows the confirmation with the next frame, or within about 100 ms for a share that is not open. Holding confirmations back until then would close it, and make commits slower. It matters only if the snapshots are later than the process's last bookmark |
| A caller over HTTP, or a process that has ended | It keeps no bookmark |
| Anybody: a version of the directory from 1,024 of its elections ago | Every update of every copy carries the directory's eras, so they stay bounded. Commits are in the data groups, which still notice their own loss |
| Anybody: an era that a data group had forgotten under 0.4.0 or before | It is gone |

**Test.** `LateWitnessTest.theGroupStopsThoughNoWitnessHasSavedTheLostCommit` is expected to fail. For a while it was replaced by a test that demanded the loss, and this page called it a limit. But a weaker promise is no fix.

**For users.** If most of a group's volumes are put back from snapshots, and no server or client in reach remembers anything later, the group serves without the commits since then.
