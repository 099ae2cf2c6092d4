# Blind updates of a list of numbers conflicted, and so changed their order

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the clients' fixes. No release had it.

**How it showed.** A page set a position to `[0.1, 0.2]`, `[1, 2.5]` and `[3.3, 4.4]` without waiting. The second update was denied, ran again, and committed last. An update to `false` over a stored null did the same.

**Cause.** [The leader's check for lost digits](../decisions/client/blind-writes.md) took any list whose numbers fit a `float` for a rounded copy of any list with one that does not. It compared no values.

**Fix.** A collection is suspected only if it has one of the stored numbers, rounded. A default in place of a null is suspected only in a put, since an update names just the fields that it means to change.

**Cost.** An update to `false` or zero replaces a null that was stored after its snapshot.

**Test.** `UnseenWritesTest.onlyWhatMayBeACopyOfALaterValueConflicts`.
