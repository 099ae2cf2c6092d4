# A repeated delete deletes a new share of the same name

Reports: K27. Harm: lost data. State: partly fixed.

**How it showed.** The guide says to call `delete` again after a timeout. If the first call had worked, and somebody had created the name anew, the second deleted the new share.

**Cause.** Each call looked the name up afresh.

**Fix.** Both clients remember which share a `delete` without an answer was meant for. If the next `delete` of that name on the connection finds another share, it throws, and leaves that share alone. Only a further call deletes it.
Neither true nor false would be a true answer there.
A repeat on another connection, such as a second `hawser delete`, cannot be told from a new call, and deletes whichever share has the name. Closing that takes a call that names the share's generation, which the API lacks.

**Cost.** A caller who did mean the new share must call once more.

**Test.** `LateOrdersTest.aRepeatedDeletionLeavesANewShareOfThatNameAlone`, which failed before the fix, and its twin in `orders.test.ts`.
The simulation's planners now accept this exception, once for each of their deletions of that name that had no answer.

**Review.** A second person found that a Java call that was interrupted or cancelled was not remembered, so its repeat deleted the new share (`LateOrdersTest.aDeletionWhoseCallerStoppedWaitingIsRepeatedWithoutHarmToANewShare`, which failed, and is mended).
`aDeletionThatIsRepeatedOnAnotherConnectionLeavesANewShareAlone` is the expected failure. The TypeScript twin was seen to fail without the fix. The planners had to accept the exception, but took its word for nothing. They now hold it to its claim that the old share is gone, as they do a deletion that has returned.

**For users.** If a `delete` has timed out and is repeated on another connection, as by a second `hawser delete`, it deletes a share that has been created under that name meanwhile.
