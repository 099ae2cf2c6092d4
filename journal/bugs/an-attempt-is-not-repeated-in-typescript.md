# A TypeScript call waits out its deadline after a short outage of its group

Reports: none. Harm: hang. State: fixed.

**Found by** the independent checker of the promises.

**How it showed.** In the check of the promises, a group was frozen for 3.5 s. All TypeScript calls that were under way ended as unknown after 10 s, although they had committed. Without a deadline they would never have ended.

**Cause.** An earlier fix has a gateway forget an attempt whose group it cannot reach, since the process sends it again. Java's client does. TypeScript's did so only after a refusal, or in a new session.

**Fix.** It sends an attempt again after 2 s without an answer, once a later probe has been answered, as Java does. The document of the wire format now demands that.

**Cost.** One more copy of an attempt for every 2 s that it is unanswered.

**Test.** `slow-link.test.ts`, "an attempt that is long unanswered is sent again", which failed before the fix. The first reproduction, on real servers, no longer shows.

**Review.** A second person ran 22,070 calls of this client against real servers, while one, two or all three stores were frozen 14 times, for up to 5 s. Each call that committed was applied exactly once, none of the 297 refused ones wrote anything, and the 64 unknown ones resolved to what the data showed. No call with a deadline of 12 s ended as unknown.
