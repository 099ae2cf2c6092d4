# A slow leader keeps its groups while the other stores are busier

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the fix for [planned changes on busy cores](planned-changes-on-busy-cores.md), which caused it.

**How it showed.** A leader whose links were slow was found out, and yet led for a minute at a quarter of the rate, as the other two stores were short of processor time.

**Cause.** No lead went to a store that was far busier. A leader that is slow for its network or disk is the least busy of all.

**Fix.** A leader that has been found slow, and is no longer the preferred one, hands over as a drained one does: to a store with time to spare if there is one, and else to any that is fit.

**Cost.** None.

**Test.** `SlowLeaderTest.aSlowServerLosesTheLeadEvenToServersThatAreShortOfProcessorTime`, which failed before.

**Review.** A tester reran the case twice on real processes. The slow store had lost its leads at the first look, after 14 and 9 s, the rate came back to about 20 commits a second, and no call failed. In a third run only one other store was busy. That one was found slow first, and as only one server counts as slow at a time, the leader with slow links then kept its groups for 69 s, at 4 commits a second. That rule is older than this fix, and the run was not repeated.
