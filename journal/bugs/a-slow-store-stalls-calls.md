# A store that is too slow to catch up stalls some calls for a second

Reports: none. Harm: broken promise. State: open.

**Found by** a story of the simulation, once other fixes had shifted its draws.

**How it showed.** `BackToNormalTest` allows a call 600 ms while the leader [slows its log](a-replica-fetches-checkpoints-for-ever.md) for such a store. The slowest took 893 ms. With twelve seeds, 0.4.0 broke the bound with eleven, by up to 1,107 ms, and the present code with ten, by up to 1,101 ms. The story had passed only by its seed. Its logs hold 100 entries, and with the shipped length the same store slows nobody.

**Cause.** It was not traced to the end. The leader spaces its entries by up to 100 ms, and a call that takes turns or crosses groups needs several.

**What we tried first.** Slowing the log by a quarter or a half at each step, in place of doubling its time. That broke the bound with six and seven of twelve seeds, by up to 1,289 ms. The second happened to pass with the story's own seed, which is no fix.

**Test.** `BackToNormalTest.norStallsOne` has the same bound, and is expected to fail. That the store catches up and no call fails is still demanded.

**For users.** While a returning store is too slow to catch up, a few calls can take a second.
