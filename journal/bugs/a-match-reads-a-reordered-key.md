# A lookup named the wrong slot if its key was reordered

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the Java client.

**How it showed.** `match.key(Slot.class)` gave row 3, tier 12 for row 12, tier 3. A `Ref` of a reordered key could also be stored, and then pointed to another slot.

**Cause.** Nothing fetched the note for a match, and a reference was checked only when it was followed.

**Fix.** Only a check against the share's note gives the object that turns keys into bytes and back, `KeyClass.Keys`. `find` fetches the notes of its matches, and storing a reference checks the map that made it.

**Cost.** A lookup from Java whose keys have two parts of one type takes a second round trip, with a fetch for each share. One match took 1.5 to 2.1 ms, against 0.7 to 1.0 ms, on a busy machine. Remembering the notes would spare that, but an emptied map can be given another.

**Test.** `SoughtValuesTest.aMatchGivesItsKeyOnlyInTheNotedOrder`, and `ReorderedKeysTest` for references.
