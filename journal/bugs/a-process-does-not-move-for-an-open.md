# A process does not move for a share that it is trying to open

Reports: K35. Harm: broken promise. State: open.

**Found by** the reviewer who gathered the known bugs, in [what an earlier fix had left](slow-search-for-a-reachable-server.md).

**For users.** In a split network, a process that has open shares cannot open one that only another gateway reaches, and two servers with one id go unnoticed until a third hears both.

**How it shows.** A gateway has no way to one group, and another gateway reaches all groups. A process with shares in both moves there within 8 s. One that has only the first open, and tries to open the second, fails as unavailable.

**Cause.** A process compares gateways by how many of its open shares they reach. It names those by their ids, and does not know the id of a share whose open has failed.

**A cure to try.** The failure should name the share's id, and both clients should count it as out of reach for as long as the open is tried. That needs a new message in the clients' protocol.

**Two servers with one id** can be told from one only by somebody who hears both. While no server does, no rule among the servers can notice them, and [the groups' logs count only one run of a server](a-replaced-run-wakes-and-counts.md) meanwhile.

**Test.** `SplitInTwoTest.soDoesOneThatIsOnlyTryingToOpenTheSecond` is expected to fail.
