# A `@Nullable` that is not kept at run time did not count, and the error said to add it

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the fix for renamed fields, before any release had it.

**How it showed.** An old program declared a field with an annotation like JetBrains' `@Nullable`. Its reads threw once a newer program had filled another field, and the error advised `@Nullable`.

**Cause.** Reflection sees only annotations that are kept at run time.

**Fix.** The error and the manual say which count. The read is still refused, so nothing is misread.

**Test.** It has none of its own, as only words have changed.
