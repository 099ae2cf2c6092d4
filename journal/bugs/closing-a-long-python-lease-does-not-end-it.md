# Closing a long Python lease does not end it, if the program has been quiet for two minutes

Reports: issue 77. Harm: broken promise. State: fixed.

**Found by** the tester of public reports. `close` returned, and the lease stayed for its hour.

**Cause.** It tried once, on a connection that the gateway had closed, and dropped the failure.

**Fix.** An end is repeated until a gateway confirms it, and otherwise `close` raises. It first resolves any acquire whose outcome is unknown. Heartbeats are repeated too.

**Cost.** `close` can take the deadline.

**Test.** `test_faults.py`, `test_a_lease_is_closed_only_if_a_gateway_has_heard_it`. The seeded proxy of `test_seeded_proxy.py` covers its kind.
