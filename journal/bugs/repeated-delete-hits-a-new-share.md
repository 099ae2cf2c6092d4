# A repeated delete deletes a new share of the same name

Reports: K27. Harm: lost data. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** The guide said to call `delete` again after a timeout. If the first call had worked, and somebody had created the name anew, the second deleted the new share.

**Cause.** Each call looked the name up afresh.

**Fix.** `delete(name, id)` and `hawser delete NAME --id N` delete only the share with that id, so anybody may repeat them. `locate` tells the id, the failure of a deletion names it, and the command prints it before it begins. The documents teach only this way to repeat.
A bare `delete(name)` on another connection cannot be told from a new call: it sends the same requests to the same state as somebody who means the new share, and that one must succeed. So it still deletes whichever share has the name.
On the same connection, both clients remember which share a `delete` without an answer was meant for. If the next bare one finds another share, it throws, and leaves that share alone. At first it did so only once, and a retry loop deleted the new share with its third call. It now does until a call names that share's id.

**Cost.** A caller who did mean the new share must give its id. `ShareLocation` has one more component, and `Hawser` two more methods. No format has changed.

**Test.** `LateOrdersTest.aRepeatedDeletionLeavesANewShareOfThatNameAlone`, which failed before the fix, and its twin in `orders.test.ts`.
`aDeletionThatIsRepeatedOnAnotherConnectionLeavesANewShareAlone` was an expected failure with a bare repeat. To pass that, the cluster would have to refuse on a guess a call that may well mean the new share. It now repeats the call as the failure's message says, and makes the same demand. `aRepeatOnAnotherConnectionDeletesTheShareThatWasMeant`, `CommandsTest` and `orders.test.ts` hold the rest.
The simulation's planners now accept this exception, once for each of their deletions of that name that had no answer.

**Review.** A second person found that a Java call that was interrupted or cancelled was not remembered, so its repeat deleted the new share (`LateOrdersTest.aDeletionWhoseCallerStoppedWaitingIsRepeatedWithoutHarmToANewShare`, which failed, and is mended).
The TypeScript twin was seen to fail without the fix. The planners had to accept the exception, but took its word for nothing. They now hold it to its claim that the old share is gone, as they do a deletion that has returned.

A third person read the documents, the messages and the replaced test. All teach only the repeat with the id, and the test makes the old demand of that repeat. The bug was the advice and the lack of a safe call. A bare `delete(name)` from another connection is a second deletion, and is meant to delete.
