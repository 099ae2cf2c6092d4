# A large share with deletes never finishes its move

Reports: K14 S8. Harm: hang. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at, and by the reviewer of the store.

**How it showed.** A share that took longer to copy than deletes are remembered, and had a delete now and then, was copied again and again.

**Cause.** The source forgot deletes during the pass, so the next pass was a whole copy again, and a whole copy is never sealed.

**Fix.** While a target keeps asking, the source's leader forgets no delete after the time at which the next pass begins.

**Cost.** The source remembers the deletes of all its shares for as long as a pass takes.

**Test.** `LongMoveTest.aShareMovesThoughItsCopyTakesLongerThanDeletesAreRemembered`, the first reproduction, which failed before the fix.

**Review.** A second person moved a share with a delete every second, while the source's leader was killed, while the target's was, and while all requests were lost for 15 s, which is longer than the source remembers a target. Each move ended within 40 s.
