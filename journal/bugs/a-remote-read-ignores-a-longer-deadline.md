# A read of an unopened share gave up at the connection's deadline

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of a Java service.

**How it showed.** A transaction with a deadline of 60 s was refused after 10 s of an outage of 15 s.

**Cause.** Every fetch had the connection's timeout, and its failure ended the call.

**Fix.** A transaction's fetches wait for at least as long as it may take.

**Test.** `RemoteShareTest.aReadWaitsForAsLongAsItsTransactionMay`.
