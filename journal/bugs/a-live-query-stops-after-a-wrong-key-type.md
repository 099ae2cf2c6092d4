# A live query that had met the wrong type of key did not run again

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of a Java service.

**How it showed.** The wrong key was deleted, and the query stayed silent. Transactions also went on throwing just after the repair. TypeScript had the same flaw.

**Cause.** The check threw without recording a read.

**Fix.** A refusal counts as a read of the key that caused it.

**Test.** `KeyTypesTest.aLiveQueryRunsAgainWhenTheWrongKeyIsRemoved` and the one after it, and `key-types.test.ts`.
