# A commit that is far too large for a small heap ends its connection instead of being refused

Reports: none. Harm: broken promise. State: fixed.

**Found by** the reviewer of the account of memory.

**How it showed.** A lone client sent a commit of 12 MB to a full server of 256 MB. It got no refusal, and ended as unknown at its deadline. From reading, the client sends it again in each new session, so its other calls suffer too, and a call without a deadline does not end.

**Cause.** [Arriving messages](large-commits-overrun-a-small-heap.md) may take four times what one commit may. Beyond that the port closes the connection, before the gateway has read whose commit it is.

**Fix.** A gateway tells its clients the limit in the `Welcome`, and again when it changes. Both clients refuse a larger commit themselves, with the gateway's reason and words, and hold back the repeats of one that the limit has fallen below, [if it may have been applied](an-import-beside-others-stalls-for-two-minutes.md).
The limit is rounded up to the next megabyte, so the gateway still judges what is near it. Letting a lone message of 40 MB in would have brought back the risk of running a small heap out of memory.

**Cost.** The client's protocol has a new field and a new message. A commit that is on its way when the limit falls to under a quarter of it may still cost one connection, and is then unknown.
Several large commits that arrive together still close connections, and so does an invalid request that names many megabytes of shares.

**Test.** `OversizeCommitTest` was the expected failure. `OutcomesTest` and `commit-limit.test.ts` hold the clients to the limit, and `LimitsTest.aProcessIsToldOnceWhenItsCommitsMustBeSmaller` the gateway. The TypeScript tests fail without each of the four parts of that client's fix: the refusal, the holding back, and the limit from the `Welcome` and from the later message.

**Review.** A tester sent commits of 1 to 30 MB from both clients to three real servers of 256 MB with TLS, before and after filling them, in the same sessions. All 26 committed or were refused as overloaded, those of 12 MB and more within 0.3 s. The TypeScript client, whose sockets were counted, kept its session. A limit that falls under a commit on its way was only read.
