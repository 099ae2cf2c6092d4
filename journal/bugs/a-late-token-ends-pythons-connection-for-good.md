# A token that is renewed eight seconds late ends a Python connection for good

Reports: issue 77. Harm: broken promise. State: fixed.

**Found by** the tester of HTTP and Python. `wait_for` kept raising `Refused` after the renewal.

**Cause.** The watch took one 401 for final.

**Fix.** Once it has a copy, the connection tries again after a 401. The gateway also ends a watch as soon as its session ends, and not ten seconds later.

**Cost.** A connection whose token stays invalid keeps trying, and its snapshots age.

**Test.** `test_faults.py`, `test_the_copy_outlives_error_pages_and_refused_tokens`.
