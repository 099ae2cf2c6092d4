# An HTTP lease that is taken again with the same digits is granted, and ends at once

Reports: issue 77. Harm: wrong answer. State: fixed.

**Found by** the tester of HTTP and Python. The entry went though its holder kept speaking. An end on one key also ended another with the same digits.

**Cause.** Servers keep the word that a holder has closed by share and token, and nothing clears it.

**Fix.** Over HTTP, an end is now a commit that deletes the entry if its note has the digits. It leaves nothing behind, and its answer means that the entry has gone.

**Cost.** An acquire and a close took 14 to 27 ms against 12 to 15, on a busy machine. An end fails while the share takes no commit. A late copy of an end still ends a later lease with the same digits on that key, so the manual says to draw new ones.

**Test.** `over_http.py`, `test_an_acquire_gives_just_the_lease_that_it_asks_for`.
