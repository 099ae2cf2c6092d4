# An import merges two queues that begin alike

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** A file with the job a was imported, and an application appended e. The import of another file, with a, c and d, then left a, c, d and e under every rule, and reported success. No release has this bug.

**Cause.** [The fix that finished an interrupted import](an-append-keeps-an-import-from-finishing.md) took any longer file with the same beginning for the rest of one.

**Fix.** That guess is gone. A queue with an item that the file lacks is another value, which is refused, kept or overwritten, as asked.

**Cost.** The bug of the interrupted import was open again, until a note in the share replaced the guess.

**Test.** `ImporterTest.twoQueuesThatBeginAlikeAreNotMerged`.
