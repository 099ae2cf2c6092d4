# A watcher was told the wrong slots if its key was reordered

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the Java client.

**How it showed.** Boxes at row 12, tier 3 were reported at row 3, tier 12.

**Cause.** A watcher swallows the error for a wrong type of key, so that it hears of its last keys' end. The error for a wrong order took the same way.

**Fix.** Only a check against the share's note gives the object that turns keys into bytes and back, `KeyClass.Keys`. The two checks are now apart.

**Cost.** None that could be measured.

**Test.** `ReorderedKeysTest`, which calls every method of a map and a set.
