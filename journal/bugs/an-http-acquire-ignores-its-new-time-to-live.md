# An HTTP `acquire` of a held lease commits, but ignores its `ttlMillis`

Reports: issue 77. Harm: wrong answer. State: fixed.

**Found by** the tester of HTTP and Python. A lease of 3 s that was acquired again with 80 s was gone at the next word.

**Cause.** An acquire left the note alone if the lease was held.

**Fix.** An acquire always writes its note.

**Cost.** One more small write.

**Test.** `over_http.py`, `test_an_acquire_gives_just_the_lease_that_it_asks_for`.
