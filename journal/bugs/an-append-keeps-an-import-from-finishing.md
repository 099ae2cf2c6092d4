# An interrupted import cannot finish a queue that has been appended to

Reports: none. Harm: broken promise. State: open.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** The second run was refused. With `--keep-existing` it left out the rest of the file's jobs, and with `--overwrite` it deleted the application's.

**Cause.** Any item that the file lacks made the queue another value.

**What we tried.** A queue counted as an unfinished import if it had some of the file's items under the import's own keys, lacked its last, and had others only behind those. But every file's items get the same keys, so the finished import of a shorter file looks the same. That guess [doubled jobs](an-import-doubles-the-jobs-of-a-queue.md) and [merged queues](an-import-merges-two-queues-that-begin-alike.md), and has been undone.

**What might work.** The keys could depend on a hash of the file's queue, so that the items show which file they came from. That has not been tried.

**For users.** An interrupted import cannot be resumed once an application has appended to its queue, as the second run meets a conflict.

**Test.** `ShareLoaderTest.aSecondLoadFinishesAQueueBeforeWhatWasAppendedMeanwhile` is expected to fail.
