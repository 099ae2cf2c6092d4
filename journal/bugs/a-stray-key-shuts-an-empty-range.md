# One stray key outside an empty range made every use of the range throw

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the clients' fixes, before a release.

**How it showed.** A map of tariffs by day also had the key `default`. Java opened a month without entries, and could neither read nor write in it.

**Cause.** A copy of a range [takes the keys of other forms](a-range-takes-the-wrong-type-of-key.md), and none of its own form outside its bounds. So one stray key looked like a map of another class.

**Fix.** The gateway lets one key of the right form through, wherever it lies (`RangeFilter`). The client notes that it has met the form, and drops the key. Stray keys outside the range then count for nothing. A write that has only those to go by asks the leader for a sample.

A fresh copy also skipped all keys before its range, and so missed a wrong class whose keys all lay there. It now looks at the start of the collection.

**Cost.** One more entry in each download, and a round trip for a write to an empty range beside stray keys. A read no longer notices that its map has been emptied and refilled in another class.

**Test.** `KeyTypesTest.aStrayKeyLeavesAnEmptyRangeUsableWhicheverComesFirst`, and `OpenRangeTest.aFreshCopyShowsStrayKeysWrongClassesAndOtherSpellingsOnEitherSideOfItsRange`.
