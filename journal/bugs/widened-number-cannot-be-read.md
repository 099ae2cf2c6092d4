# After widening to `BigDecimal`, old programs read nothing

Reports: C16. Harm: broken promise. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** A new program copied a fee of 5, and the old one could not read it.

**Cause.** Whole numbers and doubles took no stored decimal.

**Fix.** They take one that fits exactly.

**Cost.** None.

**Test.** `VersionsTest.aNumberThatWasWidenedIsReadWhereItFits`, which failed before the fix. The first reproduction no longer shows it.

**Review.** A second person read twelve decimals, with huge exponents and just beyond each type's limits, as `int`, `long` and `double`. Each was read as the same number or refused, and at once.
