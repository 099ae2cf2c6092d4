# Python called a known commit unknown, and dropped its result

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the fixes to HTTP and Python, before any release had them.

**How it showed.** A body outlasted its deadline, and took a job. The commit was confirmed, but `transact` raised `OutcomeUnknown`, and nothing had the job. So it went while a group was down, or a watched share closed.

**Cause.** `transact` no longer [returns without its commit](a-lagging-python-copy-looks-fresh.md). But the wait for the copy got only what was left of the deadline, and the error carried no result.

**Fix.** The copy always gets a fifth of the connection's deadline. If that is too little, `CommittedNotInView` has the result, as Java's exception has. `try_acquire` needs no copy, and returns.

**Cost.** A call can end that much after its deadline.

**Test.** In `test_faults.py`, `test_a_body_that_outlasts_its_deadline_gets_its_result` and `test_a_commit_that_the_copy_lacks_gives_its_result_with_the_error`.
