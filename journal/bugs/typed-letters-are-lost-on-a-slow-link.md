# A field that saved each keystroke lost letters on a slow link

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the pages.

**How it showed.** A React field took its value from a live query and saved each keystroke as an optimistic call. At a round trip of 500 ms every call committed, and "the lazy dog" was stored as "th laz og".

**Cause.** A call that waited for room had not run its body, so it had nothing to show. React put the field back, and the next key built on the old text. A rerun also moved its call on top of later ones, and a call that read the entry was hidden by the one before it.

**Fix.** A waiting call runs its body at once, on the confirmed snapshot, only to be shown. It does so again when what it has read changes, and always runs once more before it is sent. Calls show in the order in which they began, and of those that rewrite the same entries the last shows. See [the pending view](../decisions/typescript/pending-view.md).

**Cost.** A waiting optimistic call runs more often, which its outcome's `runs` counts. A call that begins while there is no session is still refused, and its letter is taken back.

**Test.** "A field that saves by" in the React example's `page.test.ts` types in Chromium at a round trip of 500 ms, also across a reconnect. Only the case with the reconnect failed before the fix. "Each keystroke shows at once and stays" in `pending-orders.test.ts` holds calls back on purpose, and failed with and without a read.
