# An import doubles the jobs of a queue

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** A queue was imported, appended to and exported. The import of that export added the appended jobs a second time.

**Cause.** [The fix that finishes an interrupted import](an-append-keeps-an-import-from-finishing.md) took the queue for one, as the file began with the same items.

**Fix.** A queue counts as unfinished only if none of the file's missing values has been appended. Otherwise it is another value, as before, also if an application has appended an equal job by chance.

**Test.** `ShareLoaderTest.aFileThatHasTheAppendedJobsDoublesNone`.
