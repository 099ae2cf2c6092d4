# A range with the wrong record as its key looked empty, and took writes

Reports: a tester. Harm: wrong answer. State: partly fixed.

**Found by** the tester of a Java service.

**How it showed.** A program opened a range of `Bay` keys in a map of `Slot` keys. Its put committed, and correct programs could no longer list the map.

**Cause.** All records are stored as tuples, and all dates as strings. So such a range brought no key by which to see the mistake.

**Fix.** An `open` with such bounds first fetches a sample, and downloads the whole collection if that has another form. A write to a range that has no key checks a sample too, since the map may have been filled later.

**Cost.** One more round trip for such an `open`, and for such a write.

**What is left.** Until it is opened again, a range of a map that was filled later in another form reads as empty. Its process is sent no tuple outside the bounds, and a read of a snapshot fetches nothing. The gateway would have to send each such range a sample.

**Test.** `KeyTypesTest.aRangeWithBoundsOfAnotherRecordOrOfDatesDoesNotLookEmpty` and the one after it. `norDoesItThenLookEmpty` is expected to fail.

**For users.** A range with the wrong class of key reads as empty, and does not throw, if its map was filled only after the `open`.
