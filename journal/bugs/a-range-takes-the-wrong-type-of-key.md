# A range with the wrong record as its key looked empty, and took writes

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** the tester of a Java service.

**How it showed.** A program opened a range of `Bay` keys in a map of `Slot` keys. Its put committed, and correct programs could no longer list the map.

**Cause.** All records are stored as tuples, and all dates as strings. So such a range brought no key by which to see the mistake.

**Fix.** Open ranges carry the form of their bounds, and `Narrow` tells it to the gateway. The gateway and the client keep each key of the collection that has another form, wherever it lies. A range without keys of its own then throws, until those have gone.

A first fix fetched a sample at the `open` and before a write. A map that was filled later still read as empty.

**Cost.** The gateway takes apart each changed key of such a collection that it leaves out. A catch-up after a lost connection goes through the whole collection, though it sends only the range.

**Test.** `KeyTypesTest.aRangeWithBoundsOfAnotherRecordOrOfDatesDoesNotLookEmpty` and the three after it, and `OpenRangeTest.aCatchUpRemovesAllKeysOfAnotherFormThatHaveGone`.
