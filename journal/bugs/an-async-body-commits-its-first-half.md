# An async body commits its first half where `Promise` has been replaced

Reports: T3. Harm: lost data. State: fixed.

**Found by** the reviewer of the TypeScript client.

**How it showed.** With zone.js or Bluebird loaded, or with a body from another realm, a body that deleted a container, awaited something and put it elsewhere was committed with only the delete. A generator was committed without having run.

**Cause.** `Draft.execute` tested `instanceof Promise`.

**Fix.** It rejects whatever has a `then` method, and generators. A body that starts work for later without returning its promise cannot be noticed before the commit. That work fails when it uses the transaction.

**Cost.** None.

**Test.** `transactions.test.ts`, "a body that returns before it is done is rejected", which failed before the fix. Its first reproduction is gone.

**Review.** A second person read the change and ran the first reproduction again, and found no fault.
