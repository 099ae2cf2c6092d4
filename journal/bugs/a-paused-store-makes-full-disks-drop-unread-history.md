# A paused store makes full disks drop unread history

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of the servers' fixes.

**How it showed.** Two of three stores have given up a consumer's commits, and writes are rightly refused. The third is paused for 15 s. Writes are taken again, the third drops its copy once it is back, and the consumer gets "no longer retained".

**Cause,** from reading. `GroupCoverage.lostBefore` is content with a majority of holders, though `LastCopy` lets all but one give a commit up. Once that one's answer is stale, `ConsumerLags.unreadAfter` leaves the consumer out, and all history counts as spare.

**Fix.** Silence frees nothing. A consumer counts as lost only once every store has said so twice, and that verdict stands while one is away (`KnownLoss`). The same mistake lay in `LastCopy`: a full store wrote no new blocks for 5 s after the last word of a store with room, which might never record them. It now writes them, and gives up only those that the other has said that it has.

**Cost.** The verdict is kept in memory. If a store is away when a consumer gets lost, or when group 1's leader has just started, that consumer holds history back until the store returns or one of the two is removed. A full store needs room for a moment's history even if another keeps it all.

**Test.** `FullDisksTest.aConsumerReadsTheLastCopyThoughItsStoreWasAway`, `whatTheStoreWithRoomHasMissedIsKeptByTheOthers`, and the seeds of `aConsumerMissesNothingWhicheverDisksFillAndWhicheverStoresAreAway`.
