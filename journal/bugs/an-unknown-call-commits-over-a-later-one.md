# A call that had ended as unknown committed over a later write

Reports: a review. Harm: lost data. State: fixed.

**Found by** a review of the exceptions in row 14.

**How it showed.** A put ran out of time while its attempt was held up. The next put of the entry was confirmed, and then the first arrived and replaced it.

**Cause.** A call gave up its place when it ended, though its attempt could still commit.

**Fix.** Such a call keeps its place until the library has resolved its id. That happens once a later call waits for it, or after 6.5 s. It needs no place at an entry that it has read and found, since a later write there makes it lose.

**Cost.** Resolving takes an answer from every group. So while one is lost, the thread's later writes of the very entries that an unknown call has written unread [are refused](an-unknown-call-blocks-its-entry-while-another-group-is-lost.md), also in healthy shares. An attempt that would have arrived after those 6.5 s no longer commits.

**Test.** `WriteOrderTest.aCallThatHasEndedAsUnknownIsResolvedBeforeALaterOneGoes`, and its like in `write-order.test.ts`.
