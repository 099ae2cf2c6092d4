# A true guard fails if another program has just stored the same value in another form

Reports: none. Harm: wrong answer. State: partly fixed.

**Found by** a tester of [an earlier fix](a-typescript-guard-trips-over-a-stored-null.md). Its developer found the case that is left.

**How it showed.** Just after the other language had stored an equal value, 10 of 10 guards on a nested record that had been read failed, in both clients. So did 19 of 20 Java guards on the float 12.3.

**Cause.** A leader compares bytes. A guard on a value with several forms must therefore read its key, but only one on a built record did.

**Fix.** Any record in a guard makes it read its key, and in Java any float or decimal does.

*What is left.* A whole number has other forms too, once a newer program has widened it to `BigDecimal` and stores 5.00. An old program's guard for 5 holds if its copy shows that, and fails if it does not yet. Reading the key for every guard on a number would cure it, and would end the promise that such guards cause no conflicts. A leader that compares numbers by their value would too, but servers treat values as opaque. Neither was built.

**Cost.** Such updates can conflict with a change to another field.

**Test.** `VersionsTest.andOneOnARecordOrAListOfRecordsThatWasRead`, `andOneOnAFloat`, and "so does a guard on a nested record that was read" in `stale-copies.test.ts`, failed before. `aGuardOnAWholeNumberHoldsForAScaleThatTheCopyHasYetToShow` is expected to fail.

**For users.** An old program's guard on a number can fail wrongly if a newer one, which has widened the field to `BigDecimal`, has just stored that same number as a decimal, such as 5.00 for 5.

**Review.** A tester ran the first cases again on real processes, with a link of 15 ms. In both clients all 240 true guards on nested records committed, and all 80 false ones failed. All 60 guards on floats committed. A guard on a `BigDecimal` failed 20 of 20 times just after the whole number had been stored, and none since decimals read their key. The cost shows in plain programs: beside eight blind writers of another field, a Java guard on a float ran twice each time, and those writers fell from about 950 to about 300 commits a second. The argument for what is left does not show that no fix is possible. After a guard on a number has failed, nothing is written, so the client could wait for its copy to catch up, and run the body again if the guard then holds as read. That would leave true guards blind. It has not been tried.
