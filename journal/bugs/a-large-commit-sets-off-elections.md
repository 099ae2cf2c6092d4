# A large commit sets off elections

Reports: none. Harm: hang. State: fixed.

**Found by** a tester of the core.

**How it showed.** With 20 Mbit/s between the stores, one commit of 5 MB took 97 s and 360 MB, and its group had 41 leaders meanwhile. Calls to another group failed too.

**Cause.** Beats waited on one connection behind up to 4 MB of appends, which were [repeated](repeats-swamp-a-narrow-link-between-servers.md) after 200 ms. So the followers elected another leader, which dropped
the half-replicated command, and the gateway sent it again. A gateway's questions waited behind its own upload in the same way. It then took the group for unreachable, and dropped the vote.

**Fix.** Appends and parts are not repeated while they are on their way. While a large message awaits its receipt, messages whose order does not matter take a second connection (`Mesh.sendAhead`): all of Raft's
but the appends, the servers' heartbeats, and the hub's questions. The mesh has always been allowed to reorder, so no rule of replication has changed.

**Cost.** One more connection beside each that has lately carried a large message. A group's log is still one queue: while a large commit takes over 2 s to replicate, other calls to that group are refused.
A gateway may also send a part once or twice more while its leader replicates the first copy.

**Test.** `NarrowServerLinkTest.aLargeCommitSetsOffNoElection`, which failed before, and `NettyMeshTest`. With real servers the commit takes under 9 s and 19 MB, and the other groups go on.

**Review.** A tester repeated the case on real servers with TLS, and it committed within 15 s with no election. But the fix keeps leaders that should go. When packets of over 1,000 bytes from one leader were dropped, one commit of 90 KB
stopped its group to the end of the run, three times of three, as the beats still got through. When only that leader's link fell to 2 Mbit/s, a commit of 3 MB had its group refuse all calls for 32 s in one run, and for all 51 s of another.
Before the fix another server took over in both cases, and no call failed.
Both are on [a page of their own](a-leader-that-cannot-replicate-keeps-its-place.md).
