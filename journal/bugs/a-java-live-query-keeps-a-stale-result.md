# A Java live query keeps its last result while it has none

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the author of ba02e5ff, while working on other fixes.

**How it showed.** One live query showed a box in its slot, and that slot went into doubt. Another then showed the box in its next slot, so a screen had it twice.

**Cause.** What a query threw was only logged, and its listener was not told. The TypeScript client had been mended, and the Java one had only a warning in the guide.

**Fix.** A run that throws withdraws the last result: the listener is given null, once. A query that catches the exception works as before.

**Cost.** A listener may now be given null. One whose query can return null must catch the exception to tell the two apart, as the guide's sample does.

**Test.** `WatchersTest.twoLiveQueriesDoNotShowABoxTwiceWhileOneOfItsSlotsIsInDoubt`, which failed before the fix. The test beside it demanded the silence, and now demands the null.

**Review.** A second person found that a listener which throws on null hid the query's own exception from the log. Both are now logged. `WatchersTest.aListenerThatTakesNoNullDoesNotHideWhatItsQueryThrew` failed before.
