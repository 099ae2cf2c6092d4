# While the provider of keys is silent, one client with an unknown key locks everybody out

Reports: none. Harm: hang. State: fixed.

**Found by** the tester of access.

**How it showed.** From three seconds into the outage, every login with a good token waited 10 s and failed.

**Cause.** A token of an unknown key made a checking thread fetch the set, and there are two such threads.

**Fix.** Only the keys' own thread fetches. A token of an unknown key waits for its next fetch without a thread, for at most four seconds.

**Cost.** The first token of a new key waits for up to a second.

**Test.** `JwtAuthenticatorTest.tokensOfUnknownKeysHoldUpNoOthersWhileTheProviderIsSilent`.
