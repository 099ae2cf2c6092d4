# `connect` waits for ever on its token function

Reports: T14. Harm: hang. State: fixed.

**Found by** the reviewer of the TypeScript client.

**How it showed.** With a deadline of 1 s, `connect` was still waiting after 10 s. With an endless deadline it failed at once.

**Cause.** The deadline's timer started after the token had come. A timer of over 31 bits fires at once.

**Fix.** The wait for the token counts against the deadline, and all timers of deadlines are capped.

**Cost.** None.

**Test.** `transactions.test.ts`, "connecting gives up on a token function that never answers" and "a deadline may be endless", which failed before the fix. Its first reproduction is gone.

**Review.** A second person read it, and every other timer of the client for a delay that could pass 31 bits, and found nothing.
