# An error in a frame leaves the copies half changed, in TypeScript

Reports: C2. Harm: lost data. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** From reading, as the sibling of the Java client's bug. After an unexpected error while a message was handled, the client reconnected and went on with whatever state that had left. It also threw the error on, which ends a Node process.

**Cause.** `Session` treated every error as a broken link.

**Fix.** Only malformed bytes break the link. Any other error, in the main session or a shortcut, is logged and closes the connection, and calls are refused with its text.

**Cost.** Such an error now needs a new connection.

**Test.** `frames.test.ts`, "an error while a frame is taken in closes the connection", which failed before the fix. It injects the error. No natural cause of one is known in TypeScript.

**Review.** A second person read the change beside Java's, and found no fault.
