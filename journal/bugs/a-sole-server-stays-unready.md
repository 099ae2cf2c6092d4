# A sole server stays unready after its clock has leapt

Reports: K28, seed 51004812. Harm: broken promise. State: fixed.

**Found by** the last sweep of the simulation, on e5824b91, once in 60,000 seeds.

**How it showed.** The seed waits for a ready gateway that has a moved share in its place. The moves ended in 0.2 s and commits passed, but the status said `"ready":false` with no problem, and no gateway was ready for the next 5 s.

**Cause.** Just before, the seed's clock had leapt by over 6 s between two ticks. That looks like a pause, and a leader that wakes may have been deposed. So `KeepingUp` did not believe it for 5 s, though a sole voter cannot be deposed. A leader of three was unready for as long.

**Fix.** A sole voter is believed at once. Any other asks its followers (`AskFollower`), and is believed as soon as one that keeps up says that it still follows.

**Cost.** A new message between servers. Until the cluster has version 9, a leader with followers waits as before.

**Test.** `ReadinessTest.aLeaderWhoseClockLeapsIsReadyAgainWithinASecond`, which failed before with one server and with three.
