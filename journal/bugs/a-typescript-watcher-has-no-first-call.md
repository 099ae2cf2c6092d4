# A TypeScript watcher has no first call

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the TypeScript client.

**How it showed.** A watcher that began after `open` was never told of the entries that were there, though the manual says that the first call reports everything as added. No call was marked as a catch-up.

**Cause.** The watcher began at the current snapshot, and no test compared the two clients.

**Fix.** The first call comes in a microtask, with the snapshot of the subscription and all its objects as added. `Changes` has `isCatchUp`.

**Cost.** A program that relied on hearing only of later changes must pass over the first call.

**Test.** `client/watcher-cases.txt`, played by `WatcherCasesTest` and `watcher-cases.test.ts`.
