# `restore --shares` into a healthy group fails while any other group is down

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** With one of three groups down, which had no share, the restore waited for two minutes and failed.

**Cause.** It learnt the history's id by a question that every group must answer. An import asked the same about the shares that it refers to.

**Fix.** It takes the cluster's id from its welcome. Both find their shares as `remote` does.

**Cost.** None.

**Test.** `BulkCopiesTest.aShareIsRestoredWhileAnotherGroupIsDown`, which failed before the fix.
