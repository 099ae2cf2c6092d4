# Disks that fill in turn drop unread history

Reports: none. Harm: lost data. State: open.

**Found by** the control of the story for [a paused store](a-paused-store-makes-full-disks-drop-unread-history.md). It has been seen only in the simulation.

**For users.** When the stores' disks fill one after another, so far that none has any room for history, a consumer can lose its unread commits.

**How it shows.** Three disks fall below 128 MB free, 5 s apart. The first two stores rightly give up their history. The third then drops the last copy, though all stores answer.

**Cause.** Not established. Perhaps the stores that keep nothing report a span that begins after the third's older answer ends, and `GroupCoverage` takes that hole for one that a majority has given up.

**Why it is open.** No fix has been tried.

**Test.** `FullDisksTest.aConsumerReadsTheLastCopyThoughTheOtherStoresKeepNothing` is expected to fail.
