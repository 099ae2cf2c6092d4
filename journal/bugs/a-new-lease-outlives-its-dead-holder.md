# A lease whose holder dies just after the acquire lasts up to 10 s too long

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the fixes in the core.

**How it showed.** A holder took the first lease of a share, for 3 s, and was killed at once. The entry stayed for 9.8 s.

**Cause.** The holder's first word reaches the leader before the acquire commits. The leader found no note, and forgot the share until its search of all shares, which runs every 10 s.

**Fix.** After any word, the leader reads that share each second for a while, as it already did after a close. Such a lease is now at most a second late, like one in a share that has others.

**Test.** `LeaseTest.theFirstLeaseOfAShareEndsInTimeThoughItsHolderDiesAtOnce`. Two of its three cases fail without the fix. A first form of it passed without, as the simulated commit came before the next tick.
