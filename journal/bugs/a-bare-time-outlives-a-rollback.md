# A time given to `seekAfter` is not checked against a rollback

Reports: K18. Harm: wrong answer. State: fixed.

**Found by** a reading of the documents.

**How it showed.** A program copied a snapshot, and stored its time or the feed's position after `seekAfter`. After all volumes were rolled back, the feed went on from there, and skipped the commits that had been made in place of the lost ones.

**Cause.** Such a cluster uses its lost times again, and that position named no commit.

**First fix.** The position after `seekAfter` now names the last commit before it, like a batch's. The client gets that name by asking for a page of no bytes.

**Cost.** In Java, `position()` right after `seekAfter` waits for the cluster. In TypeScript, `seekAfter` returns a promise.

**What that left.** A number that a new process brings is the same in both histories, and after a rollback with no witness the cluster has no trace of the first. To tell them apart, no start of a cluster could reuse a time, which takes a clock that is never wrong, or leaps so wide that 53 bits would soon run out.

A gateway of 0.4.0 cannot name the commit, so until an upgrade has ended, the position after `seekAfter` is as bare as it was in that release, up to the first batch. An error there would stop working programs in a rolling upgrade.

**Review** of the argument, by a reader who did not write it. It holds for the servers, but not for the call. These four were designed, and none was built.

- Time could leap by the wall clock at each cold start. The answer would then rest on a clock, and a copy that holds lost commits would still not be told.
- The call could refuse times from before its connection began. A program that connects before the cluster has passed the stored time again gets through, as the expected failure does.
- It could take only the times that this connection's snapshots have told. That takes unbounded memory, or else refuses a right program whose copy is slow.
- It could take the snapshot in place of its time. That closes the bug, since no stored number can then be given. But `seekAfter` a snapshot's time is a promise, and every program that follows the manual would have to change, though none of those has the bug.

**Fix.** The last of those, in 0.6.0. A snapshot cannot be stored, and its connection is a witness of all that it holds. So `seekAfter` refuses a snapshot of another connection, and in plain JavaScript a number. In Java we first compared the connections' loops, which connections share. Each snapshot now has its connection's token.

**Test.** `WholeHistoryTest.thePositionAfterASeekToASnapshotIsRefusedAfterARollback` and `aSnapshotFromBeforeARollbackIsRefusedAfterIt`, and `feed.test.ts`.
