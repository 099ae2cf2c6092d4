# A second reading of the tests of calls, turns and gateways that changed for 0.6.0

The reader wrote none of these changes. Verdicts are from reading.

| Test | Verdict |
|---|---|
| [`HotKeyBacklogTest`](a-burst-only-waits.md) | Stricter. The larger burst stays, and no call may fail |
| [`HotHandoffTest.aSlowGroupBesideIt…`](handoffs-in-any-group.md) | As strict. 780 is above the old demand, and the ratio is still asked for, though of sixteen writers against the calm rate of eight |
| [`ThreeHopsTest.noBodySeesTheLastHoldersWrite…`](handoffs-in-any-group.md) | As strict. If the grant that it takes were for a durable write, the views would reach it and the test would fail |
| [`TurnsTest`, `CommitsTest`, `ContentionTest`](a-second-try.md) | The deleted cases went with their rules. The new ones demand the second try, its rank, and the view in the denial's packet. A process of 0.5.0 makes no such try, so its losers in a backlog all take turns |
| [`TurnTakingTest`](a-second-try.md) | As strict for the process, which still gets its grant without another request |
| `kept-places.test.ts`, "where losing is usual" | It demanded the message that the clients no longer send, and had failed since. The reader deleted it, as its Java twin had been. `reruns.test.ts` has the new rule |
| `ClaimTableTest` | Narrower, and it was unlisted: the search for the last older claim is now checked for ranges only, as the table no longer makes it for keys. `TurnClaimsTest` holds the search for both against a search through all claims, so together they are as strict |
| `NettyLinkTest` | Stricter, with three longer messages. Its twin over TLS had none of over two chunks, and the reader added three |
| `ScriptedGateway`, `ScriptedCatalog`, `ServerTunings` | New fields only. No simulated process is dear to move |
