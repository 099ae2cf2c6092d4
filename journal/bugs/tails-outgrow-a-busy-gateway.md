# A gateway that is short of processor time grows its tails until it dies

Reports: L5. Harm: crash. State: fixed.

**Found by** the tester of load.

**How it showed.** A gateway shared its core with three busy threads. Its tails had a budget of 16 MB, grew to 169 MB, and ended it.

**Cause.** The hub folds 32 changes for each pass of its loop, and a pass takes in any amount of feed.

**Fix.** If a whole limit's worth of entries has come behind a fold that is still under way, the hub finishes that fold at once. The feed waits meanwhile, and the leader's window then stops it.

**Cost.** On such a gateway the hub pauses for one fold, and its views fall behind instead.

**Test.** `BoundedMemoryTest.theTailsOfAGatewayThatIsShortOfProcessorTimeFit`, which had 16 MB live in a heap of 8 MB before the fix. The simulation can now starve a process of processor time.

**Review.** A second person reran the first reproduction on real servers. The gateway lived through its 100 s. Its tails were sampled at 19 to 47 MB, and its subscriber was up to 16 s behind.
