# A guard and a local index missed a converted value

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the clients.

**How it showed.** A guard on a `Pattern` that had just been read failed every time, and a local index did not find it.

**Cause.** Each read makes a new instance, and those were compared by `equals`, which the class lacks.

**Fix.** A converted value is compared by what it is stored as, and a data class by its properties. Nothing shows whether their author wrote `equals`, so a match by that still counts.

**Cost.** An index keeps each such entry under two attributes.

**Test.** `OwnClassesTest.aConvertedValueIsComparedAsItIsStored`.
