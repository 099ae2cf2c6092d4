# After a full disk, `hawser changes` glues a commit to half a line, and acknowledges it

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the fixes to security and leases.

**How it showed.** The next run appended the whole line right behind the half, so that commit was only in a line that is no JSON.

**Cause.** The command never looked at how the file ended.

**Fix.** It ends an unfinished last line first. That line stays, as the file is the user's.

**Test.** `ChangesTest.onlyLinesInAFileAreAcknowledged`.
