# Calls that await a change count as an overload

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester. No release has it.

**How it showed.** On an idle server, a process began 50 calls a second that awaited a change in one share. In another it incremented one key in batches of 15, each of which took 1.6 s. Of 180 such calls, 71 to 97 were refused as `OVERLOADED`, in both clients.

**Cause.** [The cut](../decisions/client/cutting-a-growing-queue.md) watched the number of all calls in progress, and then cut every line of the process. For the same reason, one overloaded key had the lines of other shares cut.

**Fix.** Only work is counted: calls that are queued, in flight, or waiting for a key. And the process's growth cuts nothing unless its own queue has calls. Otherwise each share is judged by itself.

**Cost.** A counter changes with a call's stage, and was not timed. A call counts until its body has first run, as nobody knows before that it will wait. In TypeScript, one that has stood in a share's line counts for that share until it ends.

**Test.** `OverloadTest.batchesOnOneKeyAreRefusedNothingWhileOtherCallsGrowInNumber`, `norAreAThousandCallersInTheQueueBesideCallsThatAwaitAChange`, and "callers in the queue are refused nothing…" in `overload.test.ts`. Each failed without the fix.
