# A token cannot be revoked while the directory is down, though it goes on committing

Reports: issue 61. Harm: security. State: fixed.

**Found by** a search for cures to the known issues.

**How it showed.** With the directory's store frozen, `hawser revoke --subject ann` was given to the very gateway that served her. It failed, and her next commit got 200.

**Cause.** A revocation existed only as an order to the directory, while shares work without that.

**Fix.** [The gateway holds it](../decisions/host/revoking-without-the-directory.md): it enforces it at once, saves it, passes it to all servers, and any of them orders it when the directory is back. The command still fails, and says which gateways enforce it.

**Cost.** One message and one small file, both only while a revocation is unrecorded.

**Test.** `RevocationsTest`, from `withoutTheDirectoryTheGatewaysEnforceARevocationAndRecordItLater` on.
