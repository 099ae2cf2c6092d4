# A waiting turn is passed too often, for want of a frame

Reports: K22 K23. Harm: broken promise. State: partly fixed.

**How it showed.** In seeds 330754 and 400862 of 022522e1, a turn waited for the next beat, while the rest of its queue passed it.

**Cause.** In the first, the hub had copied a share again, and woke no session when it was back. In the second, a doubt held the view back at the grant, and nothing asked for another frame.

**Fix.** The hub now tells its lanes when a share that was copied again has a window. The second case is open. The call could ask for its turn again, as it does when it meets a doubt.

**Cost.** None.

**Test.** `TurnTakingTest.aGrantThatWaitsWhileTheHubCopiesAShareAgainLeavesWithTheCopyAndNotOnTheNextBeat`, which failed before the fix. `ContentionTest.aTurnThatADoubtHoldsBackDoesNotWaitForTheBeat` is expected to fail.

**For users.** Just after a change of leader, a transaction that waits for a busy object may be passed for 20 ms.
