# Forked Python workers are told each other's outcomes

Reports: issue 77. Harm: lost data. State: fixed.

**Found by** the tester of HTTP and Python. Of 24 calls in forked workers, 6 returned normally and were not stored.

**Cause.** The children shared their parent's idle socket, and nothing tied an answer to its request.

**Fix.** A connection raises in any other process, and closing it there does nothing. An answer must also repeat its request's tag, and a commit's answer its id. See [a gateway's own answer](../decisions/host/pythons-verdicts.md).

**Cost.** Forked workers must connect for themselves.

**Test.** `test_faults.py`, `test_a_forked_process_is_refused_and_spoils_nothing`. The seeded proxy of `test_seeded_proxy.py` covers its kind.
