# The 413 for a body over 4 MiB is empty

Reports: 51. Harm: broken promise. State: fixed.

**Found by** the tester of access.

**How it showed.** A commit of 5 MB got a 413 without a body.

**Cause.** Netty's aggregator sends its own answer. The refusals of a request's head were plain text.

**Fix.** All of them now have the JSON `error` of the other answers.

**Test.** The refusals in `over-http.test.ts`.
