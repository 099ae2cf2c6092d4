# A restart beside a cut path stops a group, and the status gives no warning

Reports: none. Harm: hang. State: fixed.

**Found by** a tester of operations.

**How it showed.** The path between two followers was cut, and `status` said that all was well. The leader was then restarted, and its group stayed stopped for as long as the cut lasted, with all three servers up.
A `status` that was asked at one end of a cut also said that the other end's groups were electing.

**Cause.** The leader had handed over, so the best log lay at one end of the cut. A rejoining replica's vote counts only if every voter agrees, and Raft's messages took no way round.
The status looked only at the paths from leaders to followers, and asked only the servers that it heard directly.

**Fix.** A replica that has had no leader for 2.25 s, and is rejoining or hears one that is, sends by way of a third server where the direct path is cut (`Participant.needsWaysRound`). The receiver answers the same way.
The leader ends that once its term has begun, so an ordinary failover is as before. No rule of voting has changed. The status names a path between two stores that has been cut for 5 s beyond the bypass, and also asks the servers that it reaches by a way round.

**Cost.** The protocol between servers has one more message. A way round has one stop, so replicas that are further apart still wait. A follower that is cut off from its leader still falls behind, and `/ready` does not show a cut between followers. A server that has just started names a cut only after some seconds.

**Test.** The three tests about restarts and the status in `PartialCutTest`, which fail without the fix. The tester's case on three real servers now has the warning, and no call fails.

**Review.** A tester read the change and reran the case on five real servers with ten groups. Every group had a leader again while the cut lasted, `status` named the cut, and all confirmed calls were kept. 715 calls committed and 22 failed. The five that were printed were refused as unavailable around the restart.
Six more kills and restarts beside a cut, one-way or both ways, ran on three stores under a recorded load. Each time all groups had leaders again before the path was mended, and no data was lost.
Without a cut, `status` named none on starved cores and slow disks. `status --wait` also ended well after restarts, a kill, pauses, an empty disk and a new server. Forcing beside a cut was not tried.
