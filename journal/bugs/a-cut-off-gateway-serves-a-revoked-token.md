# A gateway that is cut off together with a data group serves a revoked token

Reports: K15. Harm: security. State: partly fixed.

**Found by** a review of the documents.

**How it showed.** The manual said that a gateway which is cut off hears of a revocation only when it is back. `hawser revoke` reported success all the same.

**Cause.** Revocations travel with the directory, and a gateway needs only a data group to serve.

**Fix.** A gateway that is cut off alone [has nothing new to serve, and catches up before it has](a-restarted-gateway-serves-a-revoked-token.md). It still answers an operator's `status` by the revocations that it knows. If a gateway and a data group are both out of reach, `revoke` records the revocation and fails, naming them.

**Why no fix exists.** Existing shares must work while the directory has no majority. A gateway and a data group that hear nothing from the directory's servers cannot tell whether those are dead, or alive and revoking. They must serve in the first case, and so they serve in the second. Only giving up one of the two promises would end it. It takes a cluster in which most of the directory's replicas and most of a data group's are on different servers.

**Cost.** `revoke` takes as long as `status`.

**Test.** In `RevocationsTest`, `aRevocationIsNotReportedAsDoneWhileAGatewayMayBeCutOffWithAGroup` failed before. `aGatewayThatIsCutOffWithAGroupServesNoRevokedToken` is expected to fail.

**What became of it.** Two readers have checked the proof. For a while this was called a limit, and promise 79 began "once `revoke` has succeeded". But a weaker promise is no fix. The proof holds only for a gateway that no operator reaches either: [one that is told enforces the revocation](revoke-is-refused-while-the-token-commits.md).

**For users.** A gateway that is cut off together with a data group, and that no operator can reach, serves a revoked token until it is back or the token expires, and `hawser revoke` fails and names it.
