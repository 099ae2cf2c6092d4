# A base that is merged while a backup is read passes for a gap

Reports: a reading. Harm: wrong answer. State: fixed.

**Found by** a reader of `changes --from`, before its release.

**How it showed.** `hawser changes --from` read a folder whose backup was still running, and that merged a new base meanwhile. The command printed every commit, and then failed with "lacks the commits after". It told the user to go on after the new base, which lies before commits that it had printed. A consumer that obeyed got those twice. `history --from` failed in the same way.

**Cause.** The reading listed the bases again after each base's logs. It had read the logs of the new base as those of the old one, so it had passed the new base's time, and took a base of another time for a fresh copy.

**Fix.** `BackupFolder.readOn` lists the bases once, and its result names the next base of that list. The search for a restore's moment uses the same.

**Test.** `BackedUpHistoryTest.aBaseThatIsMergedMeanwhileIsNoGap`. Its other cases are the first to read across merged bases, a true gap, and a log that is deleted meanwhile.
