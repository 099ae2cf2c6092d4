# A repeated delete deletes a new share of the same name

Reports: K27. Harm: lost data. State: fixed.

**How it showed.** The guide says to call `delete` again after a timeout. If the first call had worked, and somebody had created the name anew, the second deleted the new share.

**Cause.** Each call looked the name up afresh.

**Fix.** Both clients remember which share a `delete` without an answer was meant for. If the next `delete` of that name on the connection finds another share, it throws, and leaves that share alone. Only a further call deletes it.
Neither true nor false would be a true answer there. A call on another connection is no repeat, and means whichever share has the name.

**Cost.** A caller who did mean the new share must call once more.

**Test.** `LateOrdersTest.aRepeatedDeletionLeavesANewShareOfThatNameAlone`, which failed before the fix, and its twin in `orders.test.ts`.
The simulation's planners now accept this exception, once for each of their deletions of that name that had no answer.
