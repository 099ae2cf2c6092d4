# Closing a busy connection leaves its leases

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the record.

**How it showed.** Sixty connections each held a lease of an hour, began some commits and closed. Up to 38 of the keys stayed taken. Release 0.4.0 does the same, and so did TypeScript with `ws`.

**Cause.** The ends of the leases were sent behind the attempts, and the link was closed in the same task. That drops what the socket has not taken, and what the gateway has not yet worked on.

**Fix.** A connection with leases sends a last probe, and keeps its link until that is answered, the gateway falls silent, or 30 s have passed (`Farewell`, `farewell.ts`). For the application it is closed at once, as before.

**Cost.** Java's `close` waits for that, which is one round trip unless commits are going up. A Node process stays for as long. A backlog of over 30 s still leaves the leases to run out.

**Test.** `SlowLinkLimitsTest.closingTheConnectionEndsItsLeaseBehindCommitsThatAreStillGoingUp` and its namesake in `leases.test.ts` failed before the fix.
