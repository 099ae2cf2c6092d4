# A few overlapping writes were refused as too slow in a rolling upgrade

Reports: two testers. Harm: broken promise. State: open, without a test.

**Found by** the testers of the work on speed and of the chains of writes.

**For users.** Now and then a quick call is refused as `TOO_SLOW` if a later call of its thread writes the same entry, most often with several groups or during a rolling upgrade. The entry keeps the later value.

**How it showed.** Two recorded upgrades from 0.6.0 refused 2 and 5 calls of the new clients, and none of the old. Four of those [waited for a hot key](a-quick-call-that-waits-for-a-hot-key-is-refused-as-too-slow.md), which is mended. Three were TypeScript's, in open shares of three groups, after 0.8 to 2.7 s. One Java call was refused there with no fault, after 307 ms. In another trial, once in 16 tries on a starved machine, Java refused 844 of 3,000 blind puts.

**Cause.** It is not traced. A first run that meets a doubt gets only a body's 250 ms in `OrderWaits.passSlowBodies`. And a rerun whose marks differ may get new seats in `WriteOrder.sit`, and lose its standing as a link.
