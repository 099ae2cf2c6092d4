# A rebuilt element takes the digits of its neighbour's double

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the clients.

**How it showed.** A newer program had stored the latitudes 51.5 and 51.500001. One that reads them as floats rebuilt both elements, and both were then 51.500001.

**Cause.** An element [keeps the digits](a-widened-number-loses-its-scale.md) of any dropped one with the same float. A number that is exactly a float did not count as a rival.

**Fix.** It takes them from the dropped records that have all its floats, and differ from it in the fewest fields. If those disagree, the edit is refused, unless one is a float and the other its decimal, as when Java and TypeScript have both stored 2.6. A tester found that the first fix refused that. Only if there are none does the old rule apply.

**Cost.** A few more edits are refused, where two elements are equally close and differ in such digits.

**Test.** `VersionsTest.aRebuiltElementDoesNotTakeTheDigitsOfItsNeighbour`, which failed before, and `butAFloatAndItsOwnDecimalAreNoRivals`, which failed on the first fix.

**Review.** A tester ran the first cases again on real processes, and each element kept its own digits, also 51.3 beside 51.300001, which used to be refused. The two edits that the first fix refused, where both languages had stored 2.6, now commit. Rebuilding all of 400 such elements took 0.3 to 0.8 s, about as before. By reading, if an edit swaps the ids of two elements whose floats are equal, each takes the other's further digits.
