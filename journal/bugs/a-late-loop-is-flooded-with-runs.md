# An overloaded Java process ran every body, filled its heap and collapsed

Reports: none. Harm: broken promise. State: fixed.

**Found by** `peak --scale 0.05 --fault overload`, which kept 13 to 15% of the capacity.

**How it showed.** Views went stale, the collector took all its cores, and calls failed as too late for many seconds after the overload.

**Cause.** A loop that fell behind took its view for standing still. New calls then ran their bodies without any limit, and waited for the loop with their snapshots.

**Fix.** Calls on their way to the loop [count as queued](../decisions/client/refusing-by-the-queue.md#where-an-overload-loses-its-capacity), and a call that waits for long drops its snapshot.

An overload still keeps only half of the capacity in that benchmark, for causes that are not yet traced.

**Cost.** A call that reads and writes runs again if it has waited for half a second to be sent.

**Test.** `OverloadTest.noFurtherBodiesRunWhileTheLoopIsFarBehindWithThoseThatHave`.
