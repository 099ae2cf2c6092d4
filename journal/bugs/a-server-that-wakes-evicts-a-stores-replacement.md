# A server that woke from a pause made a store's replacement exit

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the servers' core.

**How it showed.** Store 3 and a gateway were paused together, and store 3 was replaced on another machine. When both woke, the replacement exited as a twin, and the outdated run stayed. With one more store down, the group stopped.

**Cause.** One server's word was enough to end a run. The gateway still had the old address, and the old run answered there.

**Fix.** The verdict now names the version of the judge's directory. A run ends only if that is as new as its own. The judge does not listen to it either way, so no vote rests on this.

A second tester broke the first form of that. The judge fetched the new directory while its question to the old address was under way, and stamped its verdict with the new version. The verdict now has the version by which the question was addressed.

**Cost.** None. A server of an earlier release is still obeyed at once.

**Test.** `NettyMeshTest.aServerEndsAsATwinOnlyOnceItsJudgeKnowsAsMuchAsItself`, and `RunsTest`.
