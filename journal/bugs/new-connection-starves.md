# A writer with a new connection starves on a busy object

Reports: L8 K31. Harm: broken promise. State: open.

**How it showed.** 400 writers rewrote one object, and a round of its queue took 27 s. Of the 40 that connected anew for each call, none committed after second 50.

**Cause.** A place in the queue lives in the connection. The kept places of the others are always older than a new call, which runs out of time first.

**Fix.** Not tried yet. The leader could give some turns by lot, or the caller could be handed its place.

**Cost.** None yet.

**Test.** `SlowHandoffsTest.aScriptThatConnectsAnewForEachTryIsServedToo` is expected to fail.

**For users.** If the queue for a busy object is longer than the deadline, a program that connects anew for each try is never served.
