# While the provider hangs, a token of an unknown key gets no answer

Reports: none. Harm: hang. State: fixed.

**Found by** a tester, as a lead.

**How it showed.** The `jwks-url` took connections and never answered. Three requests with a token of an unknown key took 10 s each, and two ended as 503. Tokens of known keys were served at once.

**Cause.** Such a token waited up to four seconds for a whole new fetch. As far as we can tell, the client had given its hello up by then, and the next one waited again.

**Fix.** Once a fetch has timed out, no token waits for the next, until one has ended in time.

**Cost.** A token of a new key that comes just as the provider recovers is refused, until the next fetch has ended.

**Test.** `JwtAuthenticatorTest.onceAFetchHasTimedOutNoTokenWaitsForTheNext`, which failed without the fix.
