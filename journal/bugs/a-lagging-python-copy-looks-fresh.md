# A Python copy that lags looks fresh, and `transact` returns without its own commit

Reports: issue 77. Harm: wrong answer. State: fixed.

**Found by** the tester of HTTP and Python. On a slow link a snapshot was 20 s behind, with a `silence` under a second. A put returned, and the next snapshot lacked it.

**Cause.** An event said nothing of how far the watch was behind, and the wait for the commit took its timeout for success.

**Fix.** A watch's event has `freshMillis`, from which a snapshot has an `age`. `transact` raises `OutcomeUnknown` if the copy lacks its commit at the deadline, and the message says that it has committed. See [a gateway's own answer](../decisions/host/pythons-verdicts.md).

**Cost.** Each watch asks for the cluster's time up to twice a second, and Python renews its request every two minutes. A quiet copy's age went up to 0.8 s. Behind a gateway of 0.6.0, the age counts from the download.

**Test.** `test_faults.py`, `test_a_copy_that_lags_tells_its_age_and_no_call_returns_without_its_commit`.
