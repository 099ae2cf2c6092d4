# A Python commit whose upload takes more than 13 s never gets through

Reports: issue 77. Harm: broken promise. State: fixed.

**Found by** the tester of HTTP and Python. A commit of 1 MB at 400 kbit/s was begun again until its deadline of 70 s.

**Cause.** The timeout for the answer also covered the whole upload.

**Fix.** The timeout grows with the body, at the slowest rate that a gateway bears. That commit now takes 21 s.

**Cost.** Behind a single address, a large commit waits for a frozen gateway until its deadline.

**Test.** `test_faults.py`, `test_a_slow_upload_is_not_begun_again`.
