# `revoke --subject ann` reports success, and ann goes on writing

Reports: issue 61. Harm: security. State: fixed.

**Found by** a trial with Keycloak.

**How it showed.** The `sub` of Keycloak, Entra and Auth0 is an opaque id. The documented command printed "Revoked", exited with 0, and matched no token. So did any misspelt name.

**Cause.** Only `sub` was compared, and nothing looked at what the order had done.

**Fix.** A subject's revocation also matches a token's user name and email address. Gateways count the sessions that each revocation ends. The command prints the count and the identities, and exits with 3 if a typed name has ended none. [The journal](../decisions/host/revoking-without-the-directory.md#opaque-subjects) has the other options.

**Cost.** While any revocation is in force, each session makes up to six more binary searches at each tick.

**Test.** `JwtAuthenticatorTest.aRevocationFindsABearerWhoseSubjectIsOpaque`, `RevocationsTest.aRevocationSaysHowManySessionsItHasEnded`, and `AccessChangesTest.aRevokedSubjectStaysOutUntilItsLaterTokensAreLetIn`.
