# Overlapping computed updates of one field committed in the other order

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the new order of writes.

**How it showed.** A program raised a field to 50 and then capped it at 20, without awaiting. The first call ran again, and the field ended as 50.

**Cause.** Every update that rested on its field's former value was taken to commute with every other.

**Fix.** In both clients only like commutes with like: sums, products, maxima and minima each among themselves, and any other program with itself.

**Cost.** Unlike updates of one field take a round trip each. So do programs that mix operators and differ in a constant.

**Test.** `OverlappingWritesTest` and `overlapping-writes.test.ts` draw such updates. `TypedTextTest.aBacklogOfWritesThatCommuteGoesTogether` holds that like ones do not wait.
