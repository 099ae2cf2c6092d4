# Changed tests: a backlog of writes is a chain

The scripted gateway of `WriteOrderTest` committed whatever it was sent. It now denies an attempt that has passed the one that it names, as [a leader does](../decisions/client/order-of-writes.md#chains), and the tests of backlogs tell the client that the cluster has version 12. So does `ContentionTest.onlyOneOfAProcessQueuesAtTheLeader…`, with its assertions unchanged.

| Test | Was | Is |
|---|---|---|
| `aBacklogWhoseLastCallIsCancelledEndsAsTheOneBefore` | Expected to fail. The last to commit must be "c" | It passes, and all three must commit in their order. That is stricter |
| `aMemberOfABacklogWhoseLastCallIsCancelledIsNotSentAgain` | A write that a later one of its wave had passed was not sent again | No leader lets one pass any more. As `theLinksBehindOneThatIsDeniedFollowItsNextAttempt`, it meets the same denial, and all five calls must commit in their order |
