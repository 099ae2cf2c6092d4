# Python's `poll` is not a checked read

Reports: issue 77. Harm: wrong answer. State: fixed.

**Found by** the tester of HTTP and Python. A transaction committed on an empty queue that had a job, an exception rested on a job that was gone, and a poll missed its body's own append.

**Cause.** A poll was recorded only as a write, and HTTP had no condition on a queue.

**Fix.** A condition can list the `versions` with which a queue begins, and its end. The package sends one if a poll has seen the end, or if the body has raised. Past the end, a poll takes the body's own appends back.

**Cost.** An empty poll takes a round trip, 6 to 12 ms on a busy machine, where it took none. A gateway of 0.6.0 refuses the condition, and then gets the commit without it, so the fix holds once the gateways are upgraded.

**Test.** `test_faults.py`, `test_a_poll_is_a_checked_read` and `test_a_gateway_of_the_last_release_serves_every_call`.
