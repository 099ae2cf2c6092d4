# A waiting turn is passed too often, for want of a frame

Reports: K22 K23. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** In seeds 330754 and 400862 of 022522e1, a turn waited for the next beat, while the rest of its queue passed it.

**Cause.** In the first, the hub had copied a share again, and woke no session when it was back. In the second, a doubt held the view back at the grant, and nothing asked for another frame.

**Fix.** The hub now tells its lanes when a share that was copied again has a window. In both clients, a call whose turn finds the view held back sends `Hurry` for the next frame, and again for each frame that does not free it.
It stops after four, as a doubt may last, and then waits for the beat. It keeps its rank if its lease runs out meanwhile.

**Cost.** Up to four more frames for such a turn.

**Test.** `TurnTakingTest.aGrantThatWaitsWhileTheHubCopiesAShareAgainLeavesWithTheCopyAndNotOnTheNextBeat`, `ContentionTest.aTurnThatADoubtHoldsBackDoesNotWaitForTheBeat`, and in `kept-places.test.ts`
"a turn that a doubt holds back asks for each next frame, but not for ever". They failed before the fixes. The two seeds now play other stories.

**Review.** A second person traced a harsh seed in which a call was passed 62 times. A shortcut confirmed a commit, and was given up before it had brought the frame. Nobody asked the main gateway, so the commit held its process's line until the beat.
Both clients now send `Hurry` for it. `ShortcutTest.aCommitWhoseFrameIsLostWithTheShortcutDoesNotWaitForTheBeat` and its twin in `shortcuts.test.ts` failed before that, and the seed passes with that change alone.
