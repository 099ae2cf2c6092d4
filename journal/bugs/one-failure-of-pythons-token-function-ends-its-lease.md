# One failure of a Python program's token function ends its leases and its connection

Reports: issue 77. Harm: broken promise. State: fixed.

**Found by** the tester of HTTP and Python. A rival took the lease while its holder ran.

**Cause.** The function's exception ended the lease's thread and the watch's.

**Fix.** The function runs on a thread of its own, one call at a time. If it fails, or takes over a quarter of a second, the request goes with the last token.

**Cost.** A thread for each request, if the token is a function.

**Test.** `test_faults.py`, `test_a_token_function_may_fail_or_hang`. The seeded proxy of `test_seeded_proxy.py` covers its kind.
