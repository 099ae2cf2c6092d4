# An import doubles the jobs of a queue

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** A queue was imported, appended to and exported. The import of that export added the appended jobs a second time.

**Cause.** [The fix that finishes an interrupted import](an-append-keeps-an-import-from-finishing.md) took the queue for one, as the file began with the same items.

**Fix.** That fix has been undone, so such a queue is another value again.

**What we tried first.** A queue counted as unfinished only if none of the file's missing values had been appended. That still [merged queues](an-import-merges-two-queues-that-begin-alike.md).

**Test.** `ImporterTest.aFileThatHasTheAppendedJobsDoublesNone`.
