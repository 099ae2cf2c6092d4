# Tests that changed with the wire and the leader of 0.6.0

Somebody who wrote none of these changes gave the verdicts.

| Test | Change | As strict? |
|---|---|---|
| `WideDoubtsTest` | Deleted | Its subject is gone. The gateway no longer rewrites a doubt, and refuses the clients for which it did |
| `LeaseTest`, a holder of the last release changes its value | Deleted | No. It alone had a holder change its value amid a failover, over two groups. It is back as `aHolderKeepsItWhenItChangesItsValueAmidAFailover`, with today's client |
| `LeaseTest`, the other stories of old clients | They use today's client, and three became one | Yes. That one demands a commit, which is the strictest of the three demands |
| `OutcomesTest`, `overload.test.ts` | The halves for version 8 are deleted | Yes, for every version that is still spoken |
| `WireExampleTest` | The hello names version 10 | Yes |
| `CostlyAttemptsTest` | A check has an order, with time 0 | Yes. It takes the path that a check without one took |
| `ArchitectureTest` | `XCodec` may make what is nested in `X` | Yes. The decoding that `X` was allowed has moved there |
| `WireVectorsTest`, `wire-vectors.test.ts` | Fields have Java's names, and one attempt has parts | Yes. Every vector is still read back, and now by the gateway's own checks |
| `ContentionTest`, `orders.test.ts` and the other users of messages | Renamed fields and constructors | Yes |
| `PledgesTest.anUndecidedAttemptStillHoldsItsShare` | A new leader inherits the attempt | Yes. The old form applied a batch behind the leader's back, which an invariant now forbids. The assertions are the same |
| `over-http.test.ts`, "a null is dropped" | 400 in place of 200 | Stricter. A new row keeps the 200 for a script that knows the field |
| `ChangesTest` of the commands | It expects no note in the feed | Yes. It compares the whole set of keys, as in 0.5.0 |
