# `returning` gave a value that the record did not have after the update

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** the tester of a Java service.

**How it showed.** A ship's `etd` was not stored, and defaulted to its `eta` plus twelve hours. An update delayed the `eta` by a day, and returned the old `etd`.

**Cause.** Returned fields were read before the steps, like any input.

**Fix.** If the constructor has a say in a returned field, the client computes the update, reads the result as a record, and returns that record's values.

**Cost.** An update that sets and returns such a field reads its key.

**Test.** `TrueAnswersTest.anUpdateReturnsWhatTheNextReadGives`.
