# A range with the wrong record as its key looked empty, and took writes

Reports: a tester. Harm: wrong answer. State: partly fixed.

**Found by** the tester of a Java service.

**For users.** If a map is emptied and refilled with another class of key while Java has a range of it open, reads in that range find nothing where they should throw.

**How it showed.** A program opened a range of `Bay` keys in a map of `Slot` keys. Its put committed, and correct programs could no longer list the map.

**Cause.** All records are stored as tuples, and all dates as strings. So such a range brought no key by which to see the mistake.

**Fix.** Open ranges carry the form of their bounds, and `Narrow` tells it to the gateway. The gateway and the client keep each key of the collection that has another form, wherever it lies. A range without keys of its own then throws, until those have gone, unless it has [met a key of the right form](a-stray-key-shuts-an-empty-range.md).

A first fix fetched a sample at the `open` and before a write. A map that was filled later still read as empty.

**What is left.** A copy does not hear that the last key of its form has gone, as that may lie outside its ranges. Its reads then rightly find no such key, but do not throw until it is downloaded anew. Its writes ask the leader, and throw. Throwing at any key of another form closed this, but shut out correct programs. An exact answer needs a gateway that keeps a sample of each such collection current with every frame.

**Cost.** The gateway takes apart each changed key of such a collection that it leaves out. A catch-up after a lost connection goes through the whole collection, though it sends only the range.

**Test.** `KeyTypesTest.aRangeWithBoundsOfAnotherRecordOrOfDatesDoesNotLookEmpty` and the three after it, and `OpenRangeTest.aCatchUpRemovesAllKeysOfAnotherFormThatHaveGone`. `KeyTypesTest.norCanItThenBeRead` is expected to fail.
