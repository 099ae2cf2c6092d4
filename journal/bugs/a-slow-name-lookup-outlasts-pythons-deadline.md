# A slow name lookup outlasts Python's deadline

Reports: issue 77. Harm: broken promise. State: fixed.

**Found by** the tester of public reports. A transaction with a deadline of 2 s took 10, and connections failed though their second gateway served.

**Cause.** No timeout of `http.client` covers `getaddrinfo`.

**Fix.** Each request runs on a thread, for which its caller waits only until its deadline. A gateway whose lookup hangs is left as [a frozen one](python-stays-with-a-frozen-gateway.md) is.

**Cost.** Each request takes a thread. A read and a put took 14 to 23 ms against 13 to 15, on a busy machine.

**Test.** `test_faults.py`, `test_a_name_lookup_that_hangs_holds_nothing_up`.
