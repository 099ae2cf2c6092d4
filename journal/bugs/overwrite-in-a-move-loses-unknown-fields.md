# A moved record lost its unknown fields if `overwrite` filled its old key

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the Java client.

**How it showed.** An older program overwrote a slot with a new box, and put a built copy of the former box elsewhere. The copy had no owner.

**Cause.** `overwrite` did not tell the run what it removed, in maps and in lists.

**Fix.** `delete`, `overwrite`, `poll`, `discard` and `remove` all pass `ObjectMapper.noteDiscard`.

**Cost.** Like a `delete`, an `overwrite` reads its key if the transaction also puts a built record of that type.

**Test.** `EveryPathTest.eachPairOfWritesHasOneResultAndKeepsWhatItsWriterCannotSee` runs 225 pairs of writes in an open share, a range and an unopened share.
