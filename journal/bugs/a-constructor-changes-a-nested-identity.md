# A constructor that rebuilds a nested record strips its unknown fields

Reports: none. Harm: lost data. State: fixed.

**Found by** [trying the clients](../runs/0.4.0/trying-the-clients.md) on real servers.

**How it showed.** A truck's constructor rebuilt its container with the number in upper case. An old program put the very truck that it had read, and the container lost its owner. Without an identity, the same happened if the container was taken out and put in a later transaction.

**Cause.** The rebuilt record had an identity that no stored one had, and held no string that had been decoded, so it counted as new.

**Fix.** When a constructor replaces a field that holds unknown parts, the records that it built there are traced as if they had been read, unless their identity names a stored record that hides nothing. They are then refused, or get their fields by an unchanged identity.

**Test.** `UnknownFieldsTest.aNestedRecordThatAConstructorHasRebuiltIsNotTakenAsNew`.
