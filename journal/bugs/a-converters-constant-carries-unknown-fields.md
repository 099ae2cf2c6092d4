# A converter's constant carries another record's unknown fields

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester who read the client.

**How it showed.** A converter gave one constant for all grades of level 0. An old program read such a grade that a newer one had signed, and the constant then took that signature to wherever it was stored.

**Cause.** Unknown fields are attached to the instance that was read, on the assumption that each read makes one.

**Fix.** Before anything is attached to a converted instance, the converter is asked again. If it gives the same instance, the read or `Records.with` throws, as for a plain Kotlin object. Such an instance is also remembered only once, where each read had added an entry that never died.

**Cost.** A converted record that has unknown fields is built twice.

**Test.** `OwnClassesTest.anInstanceThatAConverterGivesAgainCarriesNoUnknownFields`.
