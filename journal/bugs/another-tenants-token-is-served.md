# Another tenant's token is served

Reports: issue 61. Harm: security. State: fixed.

**Found by** a review against RFC 9068, and shown with a stand-in provider.

**How it showed.** Entra signs for all tenants with the same keys. With only the required settings, another issuer's token acted as an operator. The chart had no value for the issuer.

**Cause.** `iss` was compared only if `token-issuer` was set.

**Fix.** It is always compared. `jwks-url` needs the setting. With `token-key` and no setting, a token must name no issuer, since a provider's keys can be put into a file too. We did not demand the setting there: a trial's tokens name no issuer, and every secured 0.5.0 server would have refused to start.

**Cost.** A cluster whose tokens name an issuer needs the setting before its upgrade. Release 0.5.0 has it already.

**Test.** `JwtAuthenticatorTest.withoutAnIssuerInTheSettingsATokenMayNameNone`, `ServerConfigTest.keysFromAnIdentityProviderNeedAnAudienceAndAnIssuer`, and `ChartTest`.
