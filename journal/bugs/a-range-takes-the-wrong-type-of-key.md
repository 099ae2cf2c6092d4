# A range with the wrong record as its key looked empty, and took writes

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** the tester of a Java service.

**How it showed.** A program opened a range of `Bay` keys in a map of `Slot` keys. Its put committed, and correct programs could no longer list the map.

**Cause.** All records are stored as tuples, and all dates as strings. So such a range brought no key by which to see the mistake.

**Fix.** Open ranges carry the form of their bounds, and `Narrow` tells it to the gateway. The gateway and the client keep each key of the collection that has another form, wherever it lies. A range without keys of its own then throws, until those have gone, unless it has [met a key of the right form](a-stray-key-shuts-an-empty-range.md).

A first fix fetched a sample at the `open` and before a write. A map that was filled later still read as empty.

A copy still did not hear that the last key of its form had gone, as that may lie outside its ranges. So a map that was emptied and refilled in another class read as empty. Throwing at any key of another form closed this, but shut out correct programs.

**Second fix.** The gateway keeps a few keys of each form as witnesses, and searches the share only when all of those have gone (`FormCheck`). From version 10 it tells the result in `Forms`. Shortcuts bring no such report, and nor does a session's first frame. If a read would depend on one, the view waits for it (`FormReports`).

**Cost.** The gateway takes apart each changed key of such a collection twice, and sends a short message with each frame that deletes from it. A catch-up after a lost connection goes through the whole collection, though it sends only the range. A view can wait a round trip, but only while a range is empty and its map has stray keys.

**Test.** `KeyTypesTest.aRangeWithBoundsOfAnotherRecordOrOfDatesDoesNotLookEmpty` and those after it up to `norCanItThenBeRead`, and `OpenRangeTest.aCatchUpRemovesAllKeysOfAnotherFormThatHaveGone`. `RefilledRangeTest` draws changes and broken links, and checks every view. It failed without the second fix.

**Third fix.** A gateway sends a share whole, and reports nothing, if the identity has no memory left there or the ranges name over four classes of key for one collection. The view then gave up its wait, and reads in a refilled map found nothing where they should throw.
Now the process asks with `AskForms`, and waits on. The gateway searches the share for its next frame, and keeps nothing afterwards (`FormQuestions`). The answer holds for that frame alone. A question about an unavailable share holds no view up.

The client could have downloaded the share again instead, or kept the whole collection. Either costs most just where memory is short.

Such a view waits two round trips after each deletion from the map, but only while its range is empty and the map has stray keys. `RefilledRangeTest.alsoIfTheShareIsSentWhole` failed before this fix, and `alsoInEachViewOfAShareThatIsSentWhole` draws changes and broken links for such a share.
