# A move fails the writers of a busy share

Reports: K15. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A share was rewritten faster than it was copied. The last pass took longer than the deadlines, and 91 calls failed.

**Cause.** The target asked for the seal as soon as passes stopped shrinking, however long they were.

**Fix.** It asks only after a pass of one piece, or one of at most a second, and it repeats that request for no longer than a second. The source seals only if the last pass will be one piece, or holds the writes of at most 3 s. After three long passes that did not shrink, it has the move called off.

**Cost.** Such a share cannot be moved until it is quieter.

**Test.** `LongMoveTest.aMoveFailsNoTransactionThoughTheShareIsRewrittenFasterThanItIsCopied`, the first reproduction, which failed before the fix.

**Review.** A second person moved a busy share at two rates of writing, and with either leader killed, and no call failed. It broke when the request for the seal was lost for a minute: its repetition sealed the share with all of that minute's writes still to copy, and 86 calls failed. The target now makes an ordinary pass first. `LongMoveTest.aMoveFailsNoTransactionThoughTheRequestForItsSealIsLostForLong` failed before.

A third person held the target's requests up for as long, and then delivered them. The first still sealed the share, and 88 calls failed. The source now judges the age of the pass too, and answers an old request with an ordinary pass. `LongMoveTest.aMoveFailsNoTransactionThoughTheRequestForItsSealIsDelayedForLong` failed before.

A tester only read that last change, and found no fault.
