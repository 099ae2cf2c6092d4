# A process does not move for a share that it is trying to open

Reports: K35. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered the known bugs, in [what an earlier fix had left](slow-search-for-a-reachable-server.md).

**How it showed.** A gateway had no way to one group, and another gateway reached all groups. A process with shares in both moved there within 8 s. One that had only the first open, and tried to open the second, failed as unavailable.

**Cause.** A process compares gateways by how many of its open shares they reach. It names those by their ids, and does not know the id of a share whose open has failed.

**Fix.** After a request has failed as unavailable, a gateway now names the gateways that it does not hear to any process, and not only to one without shares. Both clients ask those, and move to one that serves all their open shares. That also helps requests on shares that are not open, and needs no new message.

**Cost.** The process does not learn beforehand whether the other gateway can serve the request, so it may move in vain, every few seconds for as long as its requests fail. It does not move if it would lose an open share. Clients of 0.4.0 ask, and stay.

**Two servers with one id,** which the same report names, stay a limit. They can be told from one only by somebody who hears both. While no server does, no rule among the servers can notice them, and [the groups' logs count only one run of a server](a-replaced-run-wakes-and-counts.md) meanwhile.

**Test.** `SplitInTwoTest.soDoesOneThatIsOnlyTryingToOpenTheSecond`, and "after a failed request" in `routes.test.ts`.
