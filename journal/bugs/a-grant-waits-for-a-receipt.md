# A distant holder's grant waits for a receipt

Reports: none. Harm: broken promise. State: fixed.

**Found by** `SlowHolderTest.besideAFewDistantWritersTheOthersKeepHalfTheirRate`, after a change that did not touch it. With 150 ms each way, 4 of 8 other seeds failed on the code before that change too.

**How it showed.** A distant writer held its turn for 560 ms, where its round trip was 300. The rest after it doubled too, so the longest wait was 3.5 s and not 2.7.

**Cause.** A grant follows its frame, and the frame waited for room in the session's send window. That was still small, as the link had just become long.

**Fix.** A frame that a turn waits for may take a second window. The longest wait was then 2.72 to 2.73 s in all eight seeds.

**Cost.** On a slow link, a verdict can wait behind two windows and not one, while a turn of that session waits.

**A wrong guess** was that the call had crossed its own grant in moving to a shortcut. A rule against that changed nothing.
