# Pending writes are taken back though they commit, so typed text is garbled

Reports: 51. Harm: wrong answer. State: fixed.

**Found by** the tester of public reports.

**How it showed.** A React field saved each key optimistically over a round trip of 200 ms. All twelve transactions committed, but "door damaged" was saved as "dordmgd".

**Cause.** The view guessed that a blind write had arrived once its key had changed. So a page's own earlier commit hid all its later ones.

**Fix.** [The pending view](../pending-view.md) learns of an arrival from the commit's id in a frame, or from the time in its outcome. An add that would overflow no longer shows either.

**Cost.** After a catch-up, live queries stay on the snapshot before it until the outcomes of the calls under way have come, or the view has moved on by a second.

**Test.** The seeded test in `pending-orders.test.ts` interleaves calls, entries, catch-ups and outcomes.
