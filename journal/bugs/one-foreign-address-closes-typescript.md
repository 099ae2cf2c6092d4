# One address that leads to another cluster closes the connection, in TypeScript

Reports: C13. Harm: crash. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** A process with two addresses closed for good when one of them answered for another cluster.

**Cause.** `Connection` closed at the first such answer.

**Fix.** It passes that address over, and closes only when every given address has said so since the last welcome.

**Cost.** None.

**Test.** `frames.test.ts`, "an address that now leads to another cluster is passed over", which failed before the fix. The report had no reproduction for TypeScript.

**Review.** A second person scripted three addresses of which two led elsewhere, six times over, and the process stayed open. One whose only address was given twice still closed.
