# A process waits for minutes beside a store that it can reach

Reports: K9 P9. Harm: hang. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at, and by the independent checker of the promises.

**How it showed.** Twenty gateways were cut from the stores. A process that could reach the stores made its first commit after 844 s.

**Cause.** It asked one address at a time, at gaps that grew to a minute, and the stores came last. There were two more cases. A process without shares never asked at all. One whose gateways had all fallen silent waited 1.5 s for each in turn.

**Fix.** A gateway that cannot serve a session in full names the gateways that it does not hear (`OutOfTouch`). It reaches a leader by way of any that it does hear, so those are no better off. The process asks all the named ones, a tick apart, and again 2 to 4 s later.
Asking every gateway would have all processes dial all servers while a group is down. Then the named ones are dead, and asking them loads nobody. The slow search stays, for a gateway that is at fault itself.
After two silent dials in a row, a process with over five addresses asks five or six more beside four further dials in five. The fifth goes alone, for the sake of a slow link. Both clients do all this.

**Cost.** A new message in the client's protocol. While a group is down, each of its processes dials the dead servers every few seconds. If welcomes take over 1.5 s at one gateway after another, a process sends up to seven hellos where it sent one.

**What remains.** A process that has never been welcomed knows only the addresses that it was given.

**Test.** `ReachableServerTest`, `SplitInTwoTest`, and the last tests of `routes.test.ts`, which failed before the fix. `GatewaysInAnOutageTest.whenAllGatewaysAreCutFromTheStoresProcessesSoonFindTheStores` now allows 8 s, and not 120. On real processes with five gateways, the first commit came after 5.7 s, where it took 118.

**Review.** A second person read the change in both clients, and found nothing. `OutOfTouch` names only gateways that the welcome names too, and a process dials only those that it was given or has learned. The changed tests are stricter than the old ones. A crowd on TLS was not measured.
