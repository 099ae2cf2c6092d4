# The status said that all was well while a server was stopping

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the gateways.

**How it showed.** For the 2 s in which a server moved its clients away, `status` said "All is well" above a table that showed it as not ready. The next restart left its group without a majority.

**Cause.** The headline looked only at problems and places, and there was no problem for a stop.

**Fix.** A server that is stopping is a problem. "All is well" needs every server to be ready, [by the rule of its probe](../decisions/host/all-is-well.md).

**Cost.** None.

**Test.** `AllIsWellTest.aServerThatIsStoppingIsNamed` and `aServerThatHasJustStartedIsNamedUntilItIsReady`.
