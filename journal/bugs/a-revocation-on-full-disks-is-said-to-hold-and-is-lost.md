# With full disks, `revoke` says that the gateways will record it, and a restart loses it

Reports: none. Harm: security. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** Full disks had stopped the directory. The command named all gateways as keeping the revocation, and after their restart the subject committed again.

**Cause.** A server reported what it held in memory.

**Fix.** It reports only what it has saved. The command names the others, and says to repeat it.

**Cost.** None.

**Test.** `UnrecordedRevocationsTest.aGatewayThatCannotSaveARevocationIsNotSaidToKeepIt`.
