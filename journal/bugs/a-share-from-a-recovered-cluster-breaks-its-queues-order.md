# `restore --shares` from a recovered copy lets new jobs overtake restored ones

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A queue came back from the backup of a recovered copy of the cluster. A job that was appended afterwards came before a restored one.

**Cause.** A queue kept its keys if the backup had the cluster's history. But a key begins with its commit's time, and a recovered cluster's time is a year ahead.

**Fix.** A restored queue is numbered from 0, as an imported one is. It keeps its keys only to fill up a queue that still has some of them, and only if none lies in the future. Comparing the times alone would let a resumed restore decide otherwise than its first run. The numbers used to count the objects of other shares too, so a restore into another cluster could not be resumed under a narrower pattern.

**Cost.** None.

**Test.** `BulkCopiesTest.aJobFromTheFutureOfARecoveredClusterIsNotOvertaken`, which failed before the fix.
