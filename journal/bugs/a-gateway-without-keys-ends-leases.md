# A gateway that can accept no token counts as listening, so running holders lose their leases

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the fixes to security and leases.

**How it showed.** The key set was empty for 12 s, and a lease of 5 s ended.

**Cause.** Only the monitor knew that the gateway admitted nobody.

**Fix.** A gateway without keys does not count as listening.

**Test.** `LeaseTest.aGatewayWithoutKeysForTokensDoesNotEndIt`.
