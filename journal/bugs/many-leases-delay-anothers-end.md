# The end of many leases delayed that of one in another share

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester, who killed a service with 50,000 leases, and half a second later a controller with one.

**How it showed.** The controller's lease of 5 s lasted 34 s, and ended with the last of the service's.

**Cause.** A leader begins at most 256 removals in a tick, so that they take only a small part of its thread. It gave those to the shares with the lowest ids.

**Fix.** The shares take turns. A lease names no process, so the leader cannot be fair to holders within one share. `docs/leases.md` now states the rate.

**Cost.** None that we know. The many still take as long as before.

**Test.** `LeaseTest.theEndOfManyLeasesDoesNotDelayThatOfOneInAnotherShare`.
