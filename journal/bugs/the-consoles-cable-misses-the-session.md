# "Pull the cable" does not always cut the console off

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the clients.

**How it showed.** After faults, 5 of 15 pulls left the page connected.

**Cause.** The button closed only the socket that had been opened last, which may have been one to a gateway that the client only tried.

**Fix.** It closes them all.

**Cost.** None.

**Test.** `cable.test.ts` in the console, which failed before.

**Review.** A tester read the change, ran nothing, and found no fault: the session, the gateways that are only tried, and the shortcuts all open their sockets through the cable.
