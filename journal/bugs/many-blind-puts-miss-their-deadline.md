# A few thousand blind puts missed their deadline

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the clients' fixes. No release had it.

**How it showed.** Over a link of 40 ms, 2,000 puts under `Instant` keys to an unopened share were refused after 10 s. In 0.4.0 they took 0.4 s.

**Cause.** [The check of blind writes](../decisions/client/blind-writes.md) sent a fetch for each key, and up to five for a time, with 32 to a round trip. TypeScript sent 256 to a round trip.

**Fix.** Both clients sort a collection's keys, split them into 32 batches, and fetch the range of each. A fetch takes at most four objects for each key, and the keys that it has not reached are split again. The leader [ends such an answer before a key in doubt](one-doubt-stops-typescript-puts-to-other-keys.md), so that an unrelated doubt stops nothing.

**Cost.** Keys that are scattered among many others still took about a fetch each, which was [fixed later](scattered-blind-puts-miss-their-deadline.md).

**Test.** `RemoteShareTest.manyBlindPutsShareTheirFetches`, and its twin in `glimpses.test.ts`. The tests after them check that no key is skipped.
