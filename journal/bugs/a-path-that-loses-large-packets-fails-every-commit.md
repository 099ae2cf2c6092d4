# A path that lost only its large packets failed every commit of a gateway

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the servers' core.

**How it showed.** One path between a gateway and the leader dropped packets of over 1,400 bytes, as a tunnel with a wrong MTU does. Each commit of 3 KB ended as unknown after its whole deadline. Cutting the same path wholly cost 1.3 s.

**Cause.** A way round was chosen only by heartbeats, which are small and have a connection of their own.

**Fix.** A connection that falls silent is dialled again at once. If that is greeted within 0.3 s, twice in five seconds, the path counts as bad for a minute, like one that is cut. Both ends take a way round it, and `status` and the log name it.

We first counted connections that fell silent within two seconds of their greeting. That took 14 s, as an attempt is repeated ever more rarely, and so meets an older connection. With each end finding out for itself, it took 9.7 s.

**Cost.** Calls wait for a few seconds when the fault begins. A receiver whose stalls twice ended at just that moment got a minute of detours, until [probes were added](two-short-pauses-mark-sound-paths-as-bad.md).

**What is left.** Replication does not take the way round, so a follower behind such a path stays far behind, which `status` says. On seven overloaded servers, a later tester saw about 30 calls of 0.6.0's clients refused as the fault began, and did not isolate that.

**Test.** `NettyMeshTest.aPathThatLosesAllLargePacketsIsFoundOut` and `PathsTest.aServerThatIsHeardOverABadPathIsBypassedToo`.
