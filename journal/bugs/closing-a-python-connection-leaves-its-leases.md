# Closing a Python connection leaves its leases held

Reports: issue 77. Harm: broken promise. State: fixed.

**Found by** the tester of public reports. The successor waited for the whole time to live.

**Cause.** The connection had no list of its leases.

**Fix.** It has one, and ends them as it closes.

**Cost.** One commit for each lease, or one deadline if no gateway answers.

**Test.** `test_faults.py`, `test_closing_a_connection_ends_its_leases`.
