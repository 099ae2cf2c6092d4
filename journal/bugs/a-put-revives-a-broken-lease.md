# Another's entry gives a broken lease back to its former holder

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of public reports.

**How it showed.** An operator deleted a controller's entry, and later put one of their own. The controller's `require` passed again, and its `tryAcquire` replaced the operator's entry.

**Cause.** The delete left the note, which the holder kept alive. A lease counted as held with that note and any entry.

**Fix.** The note goes in the commit that deletes the entry, by [the same rule](the-end-of-a-lease-deletes-anothers-value.md) as for any other write. A note that 0.4.0 has left behind goes with the next put.

**Cost.** The feed shows the note's delete in the other writer's commit.

**Test.** `LeaseTest.aPutOfTheSameValueDoesNotReviveABrokenOne`, which failed before the fix.
