# An HTTP query that is not UTF-8 names another key

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the TypeScript client and HTTP.

**How it showed.** `key=%e4` was answered for the key U+FFFD, so the entry `ä` seemed to be absent.

**Cause.** The query's decoder replaces bytes that are not UTF-8.

**Fix.** Such a query gets 400.

**Test.** The refusals in `over-http.test.ts`.
