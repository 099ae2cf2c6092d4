# A dropped unique index goes on aborting commits while another waits to be built

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the record.

**How it showed.** In a full cluster, a valid commit was aborted as a duplicate 15 s after the drop.

**Cause.** A leader logged its new set of unique indexes only once all of it was built, and a full cluster builds none.

**Fix.** It logs what is ready at once, and the same order again as more is built.

**Test.** `DroppedIndexTest.norWhileAnotherWaitsForRoomToBeBuilt`.
