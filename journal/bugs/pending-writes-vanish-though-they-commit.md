# Pending writes are taken back though they commit, so typed text is garbled

Reports: 51. Harm: wrong answer. State: partly fixed.

**Found by** the tester of public reports.

**How it showed.** A React field saved each key optimistically over a round trip of 200 ms. All twelve transactions committed, but "door damaged" was saved as "dordmgd".

**Cause.** The view guessed that a blind write had arrived once its key had changed. So a page's own earlier commit hid all its later ones.

**Fix.** [The pending view](../pending-view.md) learns of an arrival from the commit's id in a frame, or from the time in its outcome. An add that would overflow no longer shows either.

**Cost.** After a catch-up, live queries stay on the snapshot before it until the outcomes of the calls under way have come, or the view has moved on by a second.

**What is left.** After that second, or once the open shares or ranges change, the view must guess. It hides a pending write whose key the catch-up has changed, though that may have been another's commit. Waiting on would freeze the page, and an exact answer needs catch-ups that name their commits.

**Test.** The seeded test in `pending-orders.test.ts` interleaves calls, entries, catch-ups and outcomes. "A pending write stays though its outcome comes over a second after another's catch-up" is expected to fail.

**For users.** After a catch-up, a pending TypeScript write can vanish until its outcome comes, if that takes over a second or the open shares or ranges change.
