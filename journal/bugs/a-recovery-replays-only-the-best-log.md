# A recovery can leave out history that another sealed log has

Reports: a review. Harm: lost data. State: fixed.

**Found by** reasoning about [the recovery of the history](../decisions/host/history-through-recoveries.md). 600 simulated disasters did not show it.

**Cause.** Only the best log was replayed. Its store may just have caught up by a checkpoint from the disk that is then lost, and not have fetched that stretch of history. If the other survivors had the stretch only in their logs, as after a power cut, no new store got it. The logs of a group that had just been merged away were not replayed at all, with the same effect.

**Fix.** The recovery first records the history of the other logs, as far as they agree with the best one and precede its checkpoint, and that of retired groups. No format has changed. Doing it last would need the memory for a group twice. But some losses show only later, and another log may then be from a fork. In that case the file's manifest points past these blocks, for all groups.

**Test.** `FeedTest.aRecoveryKeepsTheHistoryThatOnlyAShorterLogHas` and the one after it. All four cases fail without the fix.

**A seed showed it later.** Before the fix, seed 7300005645 failed with "changes share1:total/ from 14 to 9, but the feed had left 18", which looked like a silent skip. Its recovery lost no commit, but the history lacked the times 5000002 to 5084001 of group 1, and all up to 5096001 of group 3. The audit had read up to 4508001. Its last consumer is a new one, and so began after the gap, as `OLDEST` promises. The audit joined the two readings, and now reports the gap instead. A consumer that was set to the old position got `NotRetainedException`, so the feed hid nothing. With the fix, the seed's trace is the same through the recovery, and neither group has a gap. The first guess, that the retired group 2 had been skipped, was wrong.
