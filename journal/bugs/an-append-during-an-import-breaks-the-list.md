# An append during an import leaves a list with an element that it does not list

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** An application appended to an empty list while an import was still busy with a map. Both took the first position, and one element lost its place.

**Cause.** A list counted as one value only in the plan. The transaction merged it key by key.

**Fix.** The transaction that begins a list or a queue reads all of it, and decides again. A later piece that finds a position taken inserts its elements as an application would.

**Cost.** An application's change of a list makes the import's transaction run again.

**Since.** The fix has given way to [closed shares and single commits](../decisions/cli/closed-shares.md).

**Test.** `ImporterTest.anAppendJustBeforeTheCommitLeavesOneValueOrTheOther`.
