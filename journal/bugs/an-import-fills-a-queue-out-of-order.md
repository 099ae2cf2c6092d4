# After an interrupted import, a queue hands out later jobs before earlier ones

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** After a kill, a worker got job 387 first, and went from 644 to 903.

**Cause.** The pieces of a queue ran 32 at once, and committed in any order.

**Fix.** Each piece waits for the one before.

**Cost.** A queue of over 256 KB is written by one transaction after another.

**Since.** The fix has given way to [closed shares and single commits](../decisions/cli/closed-shares.md).

**Test.** `ImporterTest.afterACrashAtAnyStepEachShareIsClosedUntouchedOrWholeAndASecondRunRevivesNothing`.
