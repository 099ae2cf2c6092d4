# A renamed text or nested field was read as null

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a review of what 0.6.0 called fixed.

**How it showed.** After `port` had become `harbour`, every stored stop had no harbour, and nothing threw.

**Cause.** Only a missing primitive or collection was refused beside an unknown field, since a null is stored by leaving its field out.

**Fix.** A read throws if an unknown field may hold the missing value, unless the field is declared `@Nullable`, `Optional` or `@Added`, or has a Kotlin default. [The decision](../decisions/kernel/changed-records.md) has the options.

**Cost.** An old program that goes on beside filled new fields must declare the fields that can be null. Objects without unknown fields pay nothing.

**Test.** `ChangedRecordsTest.norIsATextOrANestedRecordReadAsNull` and the one after it.
