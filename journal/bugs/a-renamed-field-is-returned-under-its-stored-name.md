# A renamed field is returned under its stored name

Reports: the eighth check. Harm: wrong answer. State: fixed.

**Found by** trying `@StoredAs` together with `Update.returning`, which were written at the same time.

**How it showed.** The update committed, and `getLong` then threw for the name that `returning` had been given. If another returned field was stored under that name, it gave that one's value.

**Cause.** The program named each returned value by the field that it had loaded.

**Fix.** The program returns it under the name by which it was asked for. So `resolve` gives the same names, though it does not know the record.

**Cost.** A renamed field that is returned counts twice towards an update's 16 fields.

**Test.** `ComputedUpdatesTest.aRenamedFieldIsReturnedUnderTheNameByWhichItWasAskedFor`.
