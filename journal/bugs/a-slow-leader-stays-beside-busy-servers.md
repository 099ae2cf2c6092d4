# A slow leader keeps its groups while the other stores are busier

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the fix for [planned changes on busy cores](planned-changes-on-busy-cores.md), which caused it.

**How it showed.** A leader whose links were slow was found out, and yet led for a minute at a quarter of the rate, as the other two stores were short of processor time.

**Cause.** No lead went to a store that was far busier. A leader that is slow for its network or disk is the least busy of all.

**Fix.** A leader that has been found slow, and is no longer the preferred one, hands over as a drained one does: to a store with time to spare if there is one, and else to any that is fit.

**Cost.** None.

**Test.** `SlowLeaderTest.aSlowServerLosesTheLeadEvenToServersThatAreShortOfProcessorTime`, which failed before.
