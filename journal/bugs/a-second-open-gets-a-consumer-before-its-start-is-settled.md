# On full disks, a second open gets a new consumer before its start is settled

Reports: a review. Harm: lost data. State: fixed.

**Found by** a reader of the fix for new consumers on full disks.

**How it showed.** While one process was creating a consumer, another opened it and then committed four times. The consumer got none of those commits, and no error. A process that repeats its own request at another gateway takes the same path.

**Cause.** Full stores keep commits only once they have heard of a consumer. The request that created it waited for that, and then moved its start past what had been dropped. Any other request found the consumer and returned at once. It could not do the same, as nothing told a new consumer from an old one that had missed commits.

**Fix.** From version 10, a consumer is created at a tentative position. Every open that finds such a position waits for the stores and logs `SETTLE_START`. Only the first of those takes effect, so all get the same start.

**Cost.** Creating a consumer takes a second entry in group 1's log. Until an upgrade has ended, the old rule holds.

**Test.** `FullDisksTest.soDoesAProcessThatOpensItWhileAnotherIsCreatingIt`, which fails without the fix.
