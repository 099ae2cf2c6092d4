# A gateway's restart behind a proxy with an error page ends a Python connection for good

Reports: issue 77. Harm: broken promise. State: fixed.

**Found by** the tester of HTTP and Python. `snapshot()` raised `Refused` long after the restart.

**Cause.** The watch took a proxy's 302 for the cluster's refusal.

**Fix.** Only [a gateway's own answer](../decisions/host/pythons-verdicts.md) can end a connection.

**Cost.** A wrong address fails at the deadline, and not at once.

**Test.** `test_faults.py`, `test_the_copy_outlives_error_pages_and_refused_tokens`. The seeded proxy of `test_seeded_proxy.py` covers its kind.
