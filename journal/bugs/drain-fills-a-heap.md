# `drain` and `remove` fill a heap

Reports: H4. Harm: hang. State: open.

**How it showed.** Six stores in three zones were each at 28%. `hawser drain 6` put all its replicas on the other server of its zone, which was then at 56%, and the whole cluster refused new data.

**Cause.** The planner chooses a replica's new server by zones and counts alone.

**Fix.** Not tried yet. The planner needs each group's size and each heap's room.

**Cost.** None yet.

**Test.** `BoundedMemoryTest.aDrainDoesNotMakeTheClusterFull` is expected to fail.

**For users.** `drain` and `remove` may fill another server's heap, and the cluster then refuses new data.
