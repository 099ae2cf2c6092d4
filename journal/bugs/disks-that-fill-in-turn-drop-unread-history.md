# Disks that fill in turn drop unread history

Reports: none. Harm: lost data. State: fixed.

**Found by** the control of the story for [a paused store](a-paused-store-makes-full-disks-drop-unread-history.md). It has been seen only in the simulation.

**How it showed.** Three disks fall below 128 MB free, 5 s apart. The first two stores rightly give up their history. The third then drops the last copy, though all stores answer.

**Cause,** from reading. The stores that keep nothing report a span that begins after the third's older answer ends, and `GroupCoverage` takes that hole for one that a majority has given up.

**Fix.** A hole counts as a loss only if every holder had passed it when it answered. While a holder still records, readers too ignore the empty span of one that keeps nothing.

**Test.** `FullDisksTest.aConsumerReadsTheLastCopyThoughTheOtherStoresKeepNothing`.
