# Clusters that share a key take each other's tokens

Reports: issue 61. Harm: security. State: fixed.

**Found by** a search for hazards among the documented limits.

**Cause.** With `token-key`, the audience was `hawser` unless it was set, and `security token` could sign for no other.

**Fix.** `security init` draws an audience, prints it among the settings, and keeps it in its folder for `security token`. We did not put it into the key set, which would have needed no setting: whoever shares the key would then share the audience too. At first the default stayed, which left the hazard to every cluster with keys of its own. Now the setting is required with any source of keys, as it was with `jwks-url`.

**Cost.** One more setting, which a cluster of 0.5.0 must get before its upgrade, and `--audience` when a trial's key is replaced.

**Test.** `AccessChangesTest.aTokenOfAnotherTrialIsRefusedThoughItsKeyIsShared`, `ServerConfigTest.keysFromAFileNeedAnAudienceToo` and `ChartTest.securityIsOnUnlessItIsSwitchedOff`.
