# A call reports the commit of another process with the same id as its own

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a reviewer of the clients' fixes.

**How it showed.** A call's attempt never arrived. Another process adopted its id and committed, and the share was deleted. The first call then ended as committed, with its own body's value, though none of its writes were made. Both clients did so.

**Cause.** A call whose share is deleted [resolves its id](unknown-before-the-deadline.md), and the answer did not say which attempt had committed.

**Fix.** `Fenced` and `Resolved` name that attempt. If it is not the call's own, the call is refused as `INVALID`.

**Cost.** One more field in the protocol between servers, and in that of the clients.

**Test.** `DeletedShareTest.aCallThatNeverArrivedDoesNotTakeTheCommitOfItsIdsAdopterForItsOwn`, and in `deleted-share.test.ts` "does not take the commit of a process that has adopted its id", which failed before the fix.

**Review.** A second person had three Java processes race for each of 250 ids, in any order, with links cut before or after they sent, and then deleted the share. The one whose write was there always heard *committed*, and no other did. The TypeScript client was only read.
