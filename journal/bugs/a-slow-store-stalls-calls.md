# A store that is too slow to catch up stalls some calls for a second

Reports: none. Harm: broken promise. State: fixed.

**Found by** a story of the simulation, once other fixes had shifted its draws.

**How it showed.** `BackToNormalTest` allows a call 600 ms while the leader [slows its log](a-replica-fetches-checkpoints-for-ever.md) for such a store. The slowest took 893 ms. With twelve seeds, 0.4.0 broke the bound with eleven, by up to 1,107 ms, and the present code with ten, by up to 1,101 ms. The story had passed only by its seed. Its logs hold 100 entries, and with the shipped length the same store slows nobody.

**Cause.** The leader rests between entries, by about 15 ms in this story. A batch was cut and stamped first, and then waited out the rest. So whatever came meanwhile waited out two, and the rest counted as time of replication, by which the margins of commits across groups are set. We did not trace how that grew to a second.

**What we tried first.** Slowing the log by a quarter or a half at each step, in place of doubling its time. That broke the bound with six and seven of twelve seeds, by up to 1,289 ms. The second happened to pass with the story's own seed, which is no fix.

**Fix.** The leader cuts its next batch only when the rest is over. The log is slowed as much as before.

**Cost.** None was seen.

**Test.** `BackToNormalTest.norStallsOne` has the same bound. In 24 restarts with four seeds, the slowest call took 30 to 412 ms. Without the fix, 17 of them broke the bound, with up to 1,298 ms.

**It came back once,** at 609 ms, when faster copies had shifted the draws, and this time we traced it. A fetch that needs about 1.5 s was just overtaken by a log that filled in 1.6, so the leader doubled that to 3.2. That is 32 ms an entry, and the hot key's 50 calls a second each need one, so they queued. After the first doubling the time now grows by half, which keeps it within 2.4 s there. A follower that needs a much slower log takes half as long again to get it.
