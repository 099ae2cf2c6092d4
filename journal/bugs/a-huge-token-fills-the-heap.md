# A huge token in a renewal ends a server

Reports: X9. Harm: security. State: fixed.

**Found by** the reviewer of security.

**How it showed.** A client without rights renewed with a token of 38 MB. Four such ended a server of 2 GB.

**Cause.** A renewal could be as large as any message, and a token's claims are parsed before its signature is checked.

**Fix.** A token of over 16 KB is refused before it is queued.

**Cost.** None. No hello had room for such a token.

**Test.** `JwtAuthenticatorTest.aTokenThatCouldNotBeInAHelloIsNotEvenParsed`, which failed before the fix. On real processes it no longer shows.

**Review.** A second person reran the reproduction, which no longer shows. Many small renewals could still [hold up every hello](renewals-hold-up-hellos.md), which is now mended too.
