# Pending writes are taken back though they commit, so typed text is garbled

Reports: 51. Harm: wrong answer. State: fixed.

**Found by** the tester of public reports.

**How it showed.** A React field saved each key optimistically over a round trip of 200 ms. All twelve transactions committed, but "door damaged" was saved as "dordmgd".

**Cause.** The view guessed that a blind write had arrived once its key had changed. So a page's own earlier commit hid all its later ones.

**Fix.** [The pending view](../decisions/typescript/pending-view.md) learns of an arrival from the commit's id in a frame, or from the time in its outcome. An add that would overflow no longer shows either.

After a catch-up, which names no ids, live queries stay on the snapshot before it until the outcomes of the attempts under way have come. The first fix gave that up after a second, or once the open shares or ranges changed, and guessed from the data again. Now it never guesses. What is opened meanwhile is in doubt to live queries.

**Cost.** A page's live queries can stand still for as long as an optimistic call lacks its outcome after a catch-up, which is at most that call's deadline. `useSnapshotAge` shows it. A run that is unsent, in doubt or on an unavailable share holds nothing back.

**Test.** The seeded test in `pending-orders.test.ts` interleaves calls, entries, catch-ups and outcomes, seconds apart. The tests after it cover a late outcome, a doubt and an open.
