# A recovery during the provider's outage lets nobody in

Reports: none. Harm: hang. State: fixed.

**Found by** a tester, as a lead.

**How it showed.** `recover install` moved `fetched-token-keys` into the subfolder of sealed files, so the recovered servers had no keys until the `jwks-url` answered.

**Cause.** It moved all files that it did not know.

**Fix.** That file stays.

**Cost.** None.

**Test.** `WithdrawnKeyTest.aRecoveredClusterHasItsKeysThoughTheProviderFails`, which failed without the fix.
