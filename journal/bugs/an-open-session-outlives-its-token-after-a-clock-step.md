# After the time of day steps ahead, an open session goes on with an expired token

Reports: none. Harm: security. State: fixed.

**Found by** the tester of access.

**How it showed.** After a step of two hours, a new connection got 401, while an open one committed with the same token.

**Cause.** A session counted its token's life down by the monotonic clock alone.

**Fix.** `CheckedToken` also compares the expiry with the time of day. The countdown stays, so a clock that steps back lengthens no session.

**Test.** `JwtAuthenticatorTest.aTokenExpiresByTheTimeOfDayAfterItsCheckToo`.
