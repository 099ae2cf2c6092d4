# Changed tests: unions, fractions and notes

| Test | Was | Is |
|---|---|---|
| "both clients share sealed types" in `collections.test.ts` | Its shape listed the fields of all members together | It lists those of each, as the other form may no longer replace a record. The assertions are the same |
| The last test of `missing-fields.test.ts`, and `LongFractionTest` | Expected to fail | They pass, unchanged |
| `MirrorTest.anEmptyDatabaseGetsTheMovesThatTheConsumerHasAcknowledged` | Expected to fail, and took a refusal too | It passes, and takes only both moves |
| `NotesInFeedsTest.alsoIfTheShareIsDeletedAndTheNoteIsOlderThanTheFeed` | Expected to fail | It passes, unchanged. A new expected failure shows what is left |
