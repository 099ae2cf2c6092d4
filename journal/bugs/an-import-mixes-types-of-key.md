# An import adds its type of key to a map that an application has just filled with another

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A writer put a text key during an import, which then added an integer key and exited with 0.

**Cause.** Only the plan checked the type of key.

**Fix.** Each transaction checks it too, as a client's write does.

**Cost.** None.

**Test.** `ImporterTest.aKeyOfAnotherTypeThatComesMeanwhileStopsTheLoad`, which failed before the fix.
