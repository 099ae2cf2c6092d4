# Python waited for good on three refusals that would last

Reports: none. Harm: hang. State: fixed.

**Found by** a tester of the fixes to HTTP and Python, before any release had them.

**How it showed.** `wait_for` hung with no error once a token that was a string had expired, and after a restore if one address was gone. A commit that nginx found too large was uploaded over 50 times.

**Cause.** Python now takes whatever is not a gateway's final word for passing. But a string cannot be renewed, a dead address never says that it is of another cluster, and a proxy's limit stays.

**Fix.** A gateway's 401 ends a connection whose token is a string. So does another cluster's answer, once that has lasted five seconds and every other address has failed. A proxy's 413 ends the resending, and the commit is then resolved and refused.

**Cost.** If one address leads to another cluster, an outage of all the others ends the connection.

**Test.** In `test_faults.py`, `test_a_fixed_token_that_is_refused_ends_the_connection`, `test_another_cluster_ends_the_connection_though_an_address_is_gone` and `test_a_body_that_a_proxy_finds_too_large_is_sent_once`.
