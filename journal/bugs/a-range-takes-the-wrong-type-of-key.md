# A range with the wrong record as its key looked empty, and took writes

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** the tester of a Java service.

**How it showed.** A program opened a range of `Bay` keys in a map of `Slot` keys. Its put committed, and correct programs could no longer list the map.

**Cause.** All records are stored as tuples, and all dates as strings. So such a range brought no key by which to see the mistake.

**Fix.** An `open` with such bounds first fetches a sample, and downloads the whole collection if that has another form. A write to a range that has no key checks a sample too, since the map may have been filled later. Until it is opened again, a range of a map that was filled later in another form reads as empty.

**Cost.** One more round trip for such an `open`, and for such a write.

**Test.** `KeyTypesTest.aRangeWithBoundsOfAnotherRecordOrOfDatesDoesNotLookEmpty` and the one after it.
