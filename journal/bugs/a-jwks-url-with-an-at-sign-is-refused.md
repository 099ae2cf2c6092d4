# A valid `jwks-url` with `@`, `%` or `:` in its path is refused

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of access.

**How it showed.** The server refused the address of Firebase's keys as no `https://` address.

**Cause.** A pattern of our own judged the address.

**Fix.** The JDK parses it, and we look only at its scheme and host.

**Test.** `ServerConfigTest.anAddressOfKeysIsAnyThatNobodyCanChangeInTransit`.
