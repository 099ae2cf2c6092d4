# A commit of the largest size ends every session, in TypeScript

Reports: T12. Harm: broken promise. State: fixed.

**Found by** the reviewer of the TypeScript client.

**How it showed.** A commit of 250,000 writes made 29 sessions in 15 s, and ended as unknown.

**Cause.** The client did not count the lists of parts and of groups among a packet's items.

**Fix.** Each share counts as two items, as in Java, and a commit beyond the limit is refused as `tooLarge`. A request for a turn is capped likewise.

**Cost.** The limit is two items lower for each share of the commit.

**Test.** `transactions.test.ts`, "a transaction with more items than a gateway takes is refused", which failed before the fix. Its first reproduction is gone.

**Review.** A second person compared the count with the gateway's, and read that a large commit travels in a packet of its own. It held. Calls that name shares [had the same fault](largest-request-ends-every-session.md).
