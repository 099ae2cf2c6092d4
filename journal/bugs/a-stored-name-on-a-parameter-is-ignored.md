# `@StoredAs` on a parameter of a record's constructor is ignored

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** the tester of the clients, by reading.

**How it showed.** It compiles there, since Kotlin needs that, but the field was sought under its new name. So it read as missing, or the record as another type.

**Cause.** For a Java record, only the annotations of its components were read.

**Fix.** Those of the canonical constructor's parameters count too, which also covers `@Required` and `@Identity`.

**Cost.** A program that has stored data with such an ignored annotation must remove it.

**Test.** `EverydayTypesTest.aStoredNameCountsOnTheParameterOfARecordsConstructorToo` failed before the fix.
