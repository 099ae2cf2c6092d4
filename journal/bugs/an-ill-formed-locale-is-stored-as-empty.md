# An ill-formed locale is stored as an empty one

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the clients.

**How it showed.** `new Locale("en_US")` was read back as the root locale.

**Cause.** A locale is stored as its language tag, which leaves out what is ill-formed.

**Fix.** A locale that its tag does not give back is refused.

**Test.** `SoughtValuesTest.aLocaleThatWouldNotComeBackIsRefused`.
