# A continuous backup waits for the directory at each new log

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the operator's tools, by reading.

**How it showed.** A log could not get its first increment without an answer from the directory, though commits go on without one. It was shown in a test that takes away the connection for those questions, and not with a real outage.

**Cause.** What was known of the indexes and revocations was forgotten at the end of each log.

**Fix.** It is kept, and written again at the start of the next. The directory is waited for only at the start, and when its version has changed.

**Cost.** None.

**Test.** `FollowerTest.aNewLogListsTheIndexesWithoutAskingTheDirectory`, which fails if a new log forgets them.
