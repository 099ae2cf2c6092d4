# Many large HTTP commits at once are cut off without an answer

Reports: none. Harm: broken promise. State: fixed.

**Found by** the test that has a crowd send the largest request of each kind.

**How it showed.** Of 100 commits of 3 MB to a gateway of 256 MB, some ended in a reset connection, and not in 429. Their callers could not know that nothing was written.

**Cause.** The port closes the oldest connections when half-sent messages take too much room. Only a whole body could be refused.

**Fix.** An HTTP connection now drops its body instead, reads past the rest, and answers 429. One with an earlier request still under way is closed as before.

**Cost.** The gateway reads bytes that it will not use.

**Test.** The row `POST /v1/commit` of `EveryRequestInACrowdTest`.
