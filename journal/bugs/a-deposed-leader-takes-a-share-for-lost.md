# A deposed leader takes a share for lost, and ends its move

Reports: none. Harm: lost data. State: fixed.

**Found by** the simulation.

**How it showed.** The harsh seed 1028000430 lost a confirmed commit, without any force. The directory named the source as the holder after a move had ended in the target, and the source went on from its sealed copy.

**Cause.** It came with the [fix for moves after a force](a-force-empties-a-share-that-had-moved.md). A deposed leader lacked the share's arrival, looked for a copy, and found none. A share without a copy cannot move, so it told the directory that the next move had ended with the share in its own group.

**Fix.** A leader calls a share lost only once it has applied a later batch, which a deposed one cannot. And it no longer ends the move on its own word. It logs `KeepLostShare`, after which no copy that turns up can leave by that move, and only then tells the directory.

**Cost.** One more round of the log before a share is called lost, and one more command of the log.

**Test.** `DeposedHolderTest`, which fails without the fix. It takes the place of the seed in `SeedsTest`.

**Review.** A second person read every way in which a leader ends a move, and found none that a deposed one can abuse without a force. 1,500 harsh seeds lost no commit.
