# `drain` and `remove` fill a heap

Reports: H4. Harm: hang. State: fixed.

**Found by** the reviewer of the host.

**How it showed.** Six stores in three zones were each at 28%. `hawser drain 6` put all its replicas on the other server of its zone, which was then at 56%, and the whole cluster refused new data.

**Cause.** The planner chooses a replica's new server by zones and counts alone.

**Fix.** Heartbeats carry each heap's room and the size of each replica. The planner begins no move that would take its target to 45%, counting the replicas that are on their way there. For a group with a server that is down it goes to 60%, as a missing replica is worse than a full cluster. A replica that fits nowhere stays, and `status` says so.

**Cost.** A drain or a removal may now wait for room, or use a worse zone. Heartbeats have a new field.

**Test.** `BoundedMemoryTest.aDrainDoesNotMakeTheClusterFull`, which failed before the fix, and `aDrainWaitsWhileNoOtherStoreHasRoomAndTheStatusSaysSo`.

**Review.** A second person reran the first reproduction on real servers. Six stores were at 30%. The drain ended, no store was above 40%, and a new object was taken. `aDrainWaitsWhileNoOtherStoreHasRoomAndTheStatusSaysSo` failed with the check for room taken out.
