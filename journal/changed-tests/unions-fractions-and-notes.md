# Changed tests: unions, fractions and notes

| Test | Was | Is |
|---|---|---|
| "both clients share sealed types" in `collections.test.ts` | Its shape listed the fields of all members together | It lists those of each, as the other form may no longer replace a record. The assertions are the same |
| The last test of `missing-fields.test.ts` | Expected to fail | It passes, unchanged |
| `MirrorTest.anEmptyDatabaseGetsTheMovesThatTheConsumerHasAcknowledged` | Expected to fail, and took a refusal too | It passes, and takes only both moves |
| `NotesInFeedsTest.alsoIfTheShareIsDeletedAndTheNoteIsOlderThanTheFeed` | Expected to fail | It passes, unchanged. A new expected failure shows what is left |
| `LongFractionTest` | For an hour it held a fix that stored some fractions as decimals | That fix is undone, and its tests with it. The first test is expected to fail, as before, and a new one requires floats |
| The flat shape's test in `unions.test.ts` | Its update named no member | It names one, as a flat shape now must. The assertions are the same |
| "a job that is taken may share fields with its result" in `stored-types.test.ts` | Its shape listed the fields of all members together | It lists those of each. The assertion is the same |
| "and stores no more digits than that program can read" in `decimal-sums.test.ts` | Required a rounded decimal | It requires a refusal of that update and four others |
