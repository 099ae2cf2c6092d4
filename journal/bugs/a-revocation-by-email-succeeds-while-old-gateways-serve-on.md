# During an upgrade, a revocation by email address exits with 0 while the user still commits

Reports: issue 78. Harm: security. State: fixed.

**Found by** the tester of running a cluster.

**How it showed.** With a gateway of 0.5.0 left, `revoke --subject ann@port.example` exited with 0, and she went on committing there.

**Cause.** Those gateways compare only `sub`. The command said so in a second line, which no script reads.

**Fix.** While such a gateway is left, the command records the revocation, names those gateways, and exits with 1. It succeeds only if the sessions that it has ended prove the name to be a `sub`. The check is in the command, since its gateway may be an old one too.

**Cost.** One `status`, before the switch to version 11. A true `sub` that has no session also gives 1 then.

**Test.** `RollingUpgradeTest.aSubjectIsNotSaidToBeRevokedWhileAGatewayHasOnlyVersion10`.
