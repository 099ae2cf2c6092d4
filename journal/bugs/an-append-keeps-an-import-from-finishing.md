# An interrupted import cannot finish a queue that has been appended to

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** The second run was refused. With `--keep-existing` it left out the rest of the file's jobs, and with `--overwrite` it deleted the application's.

**Cause.** Any item that the file lacks made the queue another value.

**Fix.** A queue that has some of the file's items under the import's own keys, lacks its last, and has others only behind those, is an unfinished import. The rest goes in ahead of the later items. A queue whose imported items have all been taken is the same as one that was never imported, and is still a conflict. So is any other data for `restore --shares`, which promises to refuse that.

**Test.** `ShareLoaderTest.aSecondLoadFinishesAQueueBeforeWhatWasAppendedMeanwhile`, which failed under each rule before the fix.
