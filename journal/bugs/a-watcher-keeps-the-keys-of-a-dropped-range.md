# A watcher keeps the keys of a range that was dropped

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a review of [the limits in the manual](../runs/0.5.0/limits-of-the-promises.md).

**How it showed.** A program closed one of its ranges of a share, and opened another. A container then moved from the closed range into an open one. The watcher's own copy had it in both slots, and still did after the first range had been opened again.

**Cause.** The second `open` dropped the range that had no handle, and nothing told the watcher. When the range came back, only the keys that it had by then were reported. Nor could the program forget the range at its `close`: if no `open` had dropped it meanwhile, opening it again reported nothing.

**Fix.** In both clients, no range is dropped while the connection has a watcher. In Java a watcher's first call gives all keys, so it waits while a copy of fewer ranges is arriving.

We did not report the dropped keys as removed. A watcher would pass on deletions that never happened, and one that reads each changed key would throw.

**Cost.** With a watcher, a copy keeps every range that was opened until the share's last handle is closed, and each `open` of a new range downloads them all. Live queries and React's hooks keep no range.

**Test.** `OpenRangeTest.aWatchersOwnCopyHasNoContainerTwiceAfterItsRangeWasClosedAndOpenedAgain` and the one after it, and the same in `ranges.test.ts`. The simulation's `RangeReader` now demands that its watcher loses no key.
