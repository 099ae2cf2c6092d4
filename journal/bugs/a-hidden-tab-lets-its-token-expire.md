# A hidden tab let its token expire

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the clients.

**How it showed.** A throttled page in Chromium asked its token function only once a minute. If that gave the next token later than a minute before the expiry, the gateway ended the session, and the page lost its leases.

**Cause.** Only the connection's timer asked for tokens. [The fix for leases](a-hidden-tab-loses-its-leases.md) had missed that.

**Fix.** Each probe and each lost session asks too, if a token is due. Messages cause those, and a hidden page still gets its messages.

**Cost.** None.

**Test.** "A page whose timer has stopped goes on asking for tokens" in `tokens.test.ts`, which failed before the fix.
