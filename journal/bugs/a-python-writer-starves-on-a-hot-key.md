# A Python writer starves beside two other writers of one entry

Reports: issue 77. Harm: broken promise. State: fixed.

**Found by** the tester of HTTP and Python. Nine of nine calls lost until their deadline.

**Cause.** Each try was a new commit, whose versions were stale before they had come back.

**Fix.** A commit can ask for [a turn for its next try](../decisions/host/turns-over-http.md), and the package does so from its second. Those calls now commit in 0.2 to 0.3 s.

**Cost.** Other writers wait while the caller reads again. Six Python writers made about as many commits as before. A body that takes over a second can still lose until its deadline.

**Test.** `test_faults.py`, `test_a_slow_body_gets_its_turn_on_a_hot_key`.
