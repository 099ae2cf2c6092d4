# In an unopened share, a Java body that drew a fresh key never committed

Reports: a tester. Harm: hang. State: fixed.

**Found by** the tester of a Java service.

**How it showed.** A put under a random UUID ran up to 13,700 times, until its deadline.

**Cause.** Once a run had taken an unfetched object for absent, each later fetch ended it, in case the guess was wrong. The next run drew another key.

**Fix.** A run goes on, and its guesses are [checked at its end](../decisions/client/blind-writes.md). It runs again only if one was wrong in a way that matters.

**Test.** `EveryPathTest.aBodyThatDrawsFreshKeysCommitsInAShareThatIsNotOpen`.
