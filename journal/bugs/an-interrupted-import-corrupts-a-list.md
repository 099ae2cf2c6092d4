# An interrupted import leaves a list with elements that do not exist

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** After a kill, a list had 40,000 ids and about 13,000 values. Once an application had appended to it, no import could mend it without deleting that element.

**Cause.** An element is three objects. They were written in the order of their keys, and cut into transactions by size alone.

**Fix.** An element's objects are added and removed together, and the elements follow in their order. `--keep-existing` names a value that it has kept, which may be such a beginning with an application's element.

**Cost.** A list of over 256 KB is written by one transaction after another.

**Since.** The fix has given way to [closed shares and single commits](../decisions/cli/closed-shares.md).

**Test.** `ImporterTest.afterACrashAtAnyStepEachShareIsClosedUntouchedOrWholeAndASecondRunRevivesNothing`.
