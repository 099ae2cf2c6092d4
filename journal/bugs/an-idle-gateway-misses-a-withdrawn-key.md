# A gateway without clients never reads the key set, and later accepts a withdrawn key

Reports: none. Harm: security. State: fixed.

**Found by** the tester of access.

**How it showed.** A key was withdrawn while a restarted gateway had no client. In the provider's next outage, a token of that key committed there.

**Cause.** Keys were renewed only after the first token, so that plain stores fetched none.

**Fix.** Every gateway renews its keys from its start, and a plain store has no keys at all. They are saved only once the server has joined its cluster.

**Cost.** An idle gateway asks the provider once a second too.

**Test.** `JwtAuthenticatorTest.aGatewayWithoutClientsHearsOfAWithdrawnKey`.
