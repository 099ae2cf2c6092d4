# A stranger halts a server with a certificate inside a token

Reports: X2. Harm: security. State: fixed.

**Found by** the reviewer of security.

**How it showed.** A token whose header had a `jwk` with 4,400 nested sequences halted a server on JDK 17.0.15.

**Cause.** The header's key is parsed before any signature is checked, and the JDK overflowed its stack on it. The error reached the handler that halts the server.

**Fix.** A token with a `jwk` header is refused before that key is parsed, and only signed tokens are parsed at all. A stack overflow in the check also just refuses the token.

**Cost.** A rightly signed token with a `jwk` header used to be accepted. That key was never used.

**Test.** `JwtAuthenticatorTest.aKeyInsideATokenIsNotEvenParsed`, which failed before the fix. On real processes it no longer shows.

**Review.** A second person read the order of parsing, and reran the reproduction with the server on JDK 17. It held.
