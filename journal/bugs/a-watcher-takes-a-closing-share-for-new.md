# A Java watcher is told that a commit added a key which it changed

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester who checked the promises.

**How it showed.** Without any fault, a share was closed just as a watcher's call was prepared. In 16 of 760 closes, `before()` was then null for an object that had had a value.

**Cause.** The [fix for reopened shares](watcher-misses-a-reopened-share.md) looked twice for closed shares: for the new snapshot, and then for the old. A close in between took the share out of the old one alone.

**Fix.** It looks for the old one first. TypeScript has one thread, and so no such race.

**Cost.** None.

**Test.** `WatchersTest.aShareThatIsClosedWhileACallIsPreparedIsNotTakenForANewOne` runs the race 30 times, and failed before the fix.

**Review.** A tester read the change and repeated the race on real servers. None of 3,869 changes was wrong, in 333 rounds of closes.
