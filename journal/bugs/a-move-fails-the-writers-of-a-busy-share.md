# A move fails the writers of a busy share

Reports: K15. Harm: broken promise. State: fixed.

**How it showed.** A share was rewritten faster than it was copied. The last pass took longer than the deadlines, and 91 calls failed.

**Cause.** The target asked for the seal as soon as passes stopped shrinking, however long they were.

**Fix.** It asks only after a pass of one piece, or one of at most a second. After three long passes that did not shrink, it has the move called off.

**Cost.** Such a share cannot be moved until it is quieter.

**Test.** `LongMoveTest.aMoveFailsNoTransactionThoughTheShareIsRewrittenFasterThanItIsCopied`, the first reproduction, which failed before the fix.
