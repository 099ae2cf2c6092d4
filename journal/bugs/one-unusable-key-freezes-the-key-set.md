# One key that cannot be parsed makes a gateway ignore the whole key set

Reports: none. Harm: security. State: fixed.

**Found by** the tester of access.

**How it showed.** A provider added an encryption key on the curve `BP-256`. After the next rotation the withdrawn key still committed, the new one got 401, and `status` said that all was well.

**Cause.** `JWKSet.parse` throws for a flaw in one key, and that passed for an outage of the provider.

**Fix.** `KeySet` parses each key alone, for files and addresses alike. `status` names keys that are over four seconds old, and a gateway without any is not ready. A certificate's thumbprint in a token's header no longer has to be in the set, and the type `application/jwt` is accepted.

**Test.** In `JwtAuthenticatorTest`, `aKeyThatCannotBeUsedIsSkipped`, `headersAreTakenAsProvidersWriteThem` and `aGatewayWithoutKeysSaysSo`.
