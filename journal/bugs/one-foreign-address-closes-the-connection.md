# One address that leads to another cluster closes the connection for good

Reports: C13. Harm: crash. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** One of two given addresses came to lead to another cluster. After a broken link the process was closed, though the other worked.

**Cause.** The first `WRONG_CLUSTER` from a given address closed it.

**Fix.** It closes only when all given addresses have said so since its last welcome.

**Cost.** After a restore, a process one of whose addresses stays dead is `DISCONNECTED`, and not `CLOSED`. Its refusals say what the others answer.

**Test.** `ConnectionTest.oneAddressThatLeadsToAnotherClusterIsPassedOver`, which failed before the fix. The first reproduction no longer shows it. The older test that demanded the close now has both addresses say so.

**Review.** A second person gave eight processes the addresses of two real clusters, and crashed and restarted each cluster twice. Every process went on committing in the cluster that it had first joined, and none was closed.
