# An interrupted import cannot finish a queue that has been appended to

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** The second run was refused. With `--keep-existing` it left out the rest of the file's jobs, and with `--overwrite` it deleted the application's.

**Cause.** Any item that the file lacks made the queue another value.

**What we tried.** A queue counted as an unfinished import if it had some of the file's items under the import's own keys, lacked its last, and had others only behind those. But every file's items get the same keys, so the finished import of a shorter file looks the same. That guess [doubled jobs](an-import-doubles-the-jobs-of-a-queue.md) and [merged queues](an-import-merges-two-queues-that-begin-alike.md), and has been undone.

**Fix.** The commit with the first items of a large list or queue also writes a note into the share's map `$imports`, with the SHA-256 of all its items. The commit with the last items deletes the note. A run that finds its own note adds what is missing, and leaves alone what applications have added. Any other file meets a conflict, as before. `restore --shares` still refuses a share with other data.

**What we did not choose.** A hash in the items' keys needs no note. But it is gone once workers have taken those items, and it does nothing for lists. The note does not expire, and `--overwrite` heeds it, as an import is resumed with the same options and must not delete confirmed appends then. Its age cannot tell what the user means. Once the import is finished, a further run with `--overwrite` replaces the whole list.

**Cost.** The feed and `hawser get` show the note, which only a list or queue of over 256 KB gets. It stays if the import is never finished.

**Since.** The fix has given way to [closed shares and single commits](../decisions/cli/closed-shares.md).

**Test.** `ImporterTest.afterACrashAtAnyStepEachShareIsClosedUntouchedOrWholeAndASecondRunRevivesNothing`.

**Review** of the argument that the note must not expire, by a reader who did not write it. It holds. A run that resumes `import --overwrite` and one that means to replace the list have the same file, options and data, and either may come at any time. Taking the first for the second deletes confirmed appends. Taking the second for the first deletes nothing, and one more run mends it. The price is that such a run reports success while the list has more than the file's items.
