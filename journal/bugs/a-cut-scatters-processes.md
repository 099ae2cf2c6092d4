# A cut scatters processes over gateways that lack their shares

Reports: K11. Harm: hang. State: fixed.

**Found by** the search for the cause of [calls that went on failing after a cut](calls-fail-on-after-an-outage.md).

**How it showed.** In the simulation, sixty processes were cut off for 7 s. Afterwards their six gateways held up to 61 of the 121 shares each, where none needs over 40.

A larger story had 80 shares of 2 MB, ten gateways and a busy group. On 0.4.0, 52 of its 80 processes were stale 2 s after the heal, 9 after 10 s, and the last after 16 s. With the fix none is stale after 2 s. That story needs gigabytes, so it is not among the tests.

**Cause.** A process whose own network is down dials one address after another, and stayed at whichever it had got to when the network came back. That gateway must first copy its shares, and the process's view stands still meanwhile. A busy group hands out 32 MB a second to all gateways together, so the wait grows with the number of processes. The clients avoided this after an outage in which gateways refuse them, but not after a silence.

**Fix.** Once a dial has met with silence, both clients only ask the other gateways, with a hello that names no share. When one answers, they dial the gateway that has their shares. If that is silent for half a second, they take the one that has answered.

**Cost.** Such a process connects one dial later, or up to half a second and two dials later if its best gateway is out of reach. Clients of 0.4.0 still scatter, and a cut that ends during the first dial still leaves a process at its second choice.

**Test.** `GatewayAffinityTest.processesThatWereCutOffComeBackToTheGatewaysThatHaveTheirShares`, and "so is a process that was itself cut off" in `routes.test.ts`. Both failed before.
