# A paused store makes full disks drop unread history

Reports: none. Harm: lost data. State: open.

**Found by** the tester of the servers' fixes.

**For users.** When all disks are nearly full, and the only store that still has a consumer's unread commits is away for more than 5 s, the consumer can lose them.

**How it shows.** Two of three stores have given up a consumer's commits, and writes are rightly refused. The third is paused for 15 s. Writes are taken again, the third drops its copy once it is back, and the consumer gets "no longer retained".

**Cause,** from reading. `GroupCoverage.lostBefore` is content with a majority of holders, though `LastCopy` lets all but one give a commit up. Once that one's answer is stale, `ConsumerLags.unreadAfter` leaves the consumer out, and all history counts as spare.

**Why it is open.** No fix has been tried. A consumer should count as lost only on the word of every holder. But then one that really is lost has writes refused whenever a holder is away, unless the verdict is remembered.

**Test.** `FullDisksTest.aConsumerReadsTheLastCopyThoughItsStoreWasAway`, which cuts the store off, is expected to fail. `aConsumerReadsTheLastCopy` is its control.
