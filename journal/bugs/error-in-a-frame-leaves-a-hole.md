# An error at the end of a frame leaves a hole in the copy

Reports: C2. Harm: lost data. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** An executor threw an `OutOfMemoryError` once. The Java process reconnected, lacked 30 of 4,000 boxes for good, and then overwrote confirmed adds. The same error could swallow a call's outcome.

**Cause.** The frame's time was taken as received before all its changes were kept, and the client went on after an error had left its work half done.

**Fix.** `GuardedLoop` wraps the client's tasks, links and executor. Anything that escapes, but for a malformed message, closes the connection. Every caller is told what `Attempts` knows: committed, unknown, or refused as `CLOSED` with the cause. Whatever an executor throws counts as a rejection, and a task that it had queued all the same does not run twice.

**Cost.** A connection that meets a full heap is now closed, and the application must connect again. Each call and task costs a few more small objects.

**Test.** `UnexpectedErrorTest`, all of which failed before the fix. The first reproduction no longer shows it.

**Review.** A second person showed that a frame which turns out to be malformed while it is being kept did not close the connection, though its time had been taken. It now does, and `UnexpectedErrorTest.norIsOneThatTurnsOutToBeMalformedAtItsEnd` failed before. From reading, no listener, supplier or body of the application can close the connection by throwing.
