# A leader put off a healthy gateway's feed until it had left the tail

Reports: the simulation. Harm: broken promise. State: fixed.

**Found by** the harsh seed 1000001099. Release 0.5.0 has the same flaw.

**How it showed.** With no fault, one transaction in a storm was overtaken by 27 commits of five processes. Its gateway copied the share afresh four times, and its turn ran out while the grant waited for a frame.

**Cause.** A sole group feeds a hub at which nobody waits only every 4 to 8 ms. It did not look whether its tail would hold the steps for that long. The seed's tail had 512 bytes. The shipped one has 8 MiB, or less on a small heap, so there it takes a burst of large commits.

We first blamed the judge, for counting overtakers as if every gateway could keep up. But this gateway could, and it was the leader that held its feed back. The judge is unchanged.

**Fix.** A hub is fed at once when the steps that wait for it fill half of the tail.

**Cost.** Each step that is put off takes one search of the tail for each hub.

**What is left.** One step of over half the tail can still push out the steps that were put off before it. Their hubs then copy their shares again.

**Test.** `UnhurriedFeedTest`. On the build in which the seed failed, it passes with this change alone.
