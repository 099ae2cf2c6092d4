# `Index.findAny` did not throw on a map that was open in part

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of a Java service.

**How it showed.** It gave a match from the open range, and threw only on a miss. TypeScript did the same.

**Cause.** Only a miss depends on the whole map, and only that dependence checked the ranges.

**Fix.** It first requires the whole map to be open. A hit still reads only its own key.

**Test.** `TrueAnswersTest.anIndexOfAMapThatIsOpenInPartThrowsEvenIfThatPartHasAMatch`, and its twin in `key-types.test.ts`.
