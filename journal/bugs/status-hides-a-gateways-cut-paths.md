# The status hid a gateway's cut paths

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the gateways.

**How it showed.** Two gateways reached two stores only by way of the third. `status` said that all was well, and the restart of that third refused 900 calls.

**Cause.** The status named a cut only if both ends held replicas, and `/ready` did not look at paths.

**Fix.** It names every cut between two servers that answer, and both ends fail `/ready`. See [the one rule](../decisions/host/all-is-well.md).

**Cost.** A single cut beside a gateway needs attention, though a restart might have been harmless.

**Test.** `AllIsWellTest.aGatewaysCutPathsAreNamedAndFailItsProbe`.
