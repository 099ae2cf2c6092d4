# A Kotlin object loses the fields that a newer program has given it

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the clients.

**How it showed.** A new release had made `data object Pause` a `data class Pause(val minutes: Int)`. The old one moved a `Pause(45)`, and it became `Pause(0)`.

**Cause.** A singleton cannot carry what it was read from. [An earlier fix](kotlin-unknown-is-written-back-empty.md) gave an instance of its own only to an object named `Unknown`.

**Fix.** Any data object that is read is an instance of its own. A plain object cannot be, so once a process has read one so, writing it throws unless it goes over stored fields of its own.

**Cost.** A data object that was read is no longer `===` to the singleton. A program with a plain object must declare it as a data object to go on writing it.

**Test.** `UnknownChoiceTest.anObjectThatHasGainedFieldsIsWrittenBackWithThemOrRefused`, which failed before the fix.

**Review.** A tester broke the first fix, which gave an instance of its own only to a value with unknown fields. A swap with one that had none left the fields in both places. That is mended, in the same test. A swap of two plain objects [is now refused](an-edit-loses-an-unknown-constant.md).
On a real server the tester then saw the second fix keep the fields in a move, a requeue and both swaps of data objects. A plain object threw at a new key.
