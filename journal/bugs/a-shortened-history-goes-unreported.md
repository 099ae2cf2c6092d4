# `status` says that all is well while a full disk leaves one second of history

Reports: a trial on real processes. Harm: broken promise. State: fixed.

**Found by** a tester, in [trials on real processes](../runs/0.4.0/trying-the-feed.md).

**Seen.** Three disks of 700 MB were filled until 125 MB were free. Commits went on. Each store's history was about a second long, and `status` listed no problem.

**Cause.** The shortage was reported only while the history took 90% of its room. But history goes a segment at a time, and a segment has up to 32 MB. In a room of that size or less, the history spends most of its time below the mark.

**Fix.** The disk counts as the limit while the history is within one segment of the mark.

**Test.** `FeedTest.aDiskWithRoomForLessThanOneSegmentIsReported`.
