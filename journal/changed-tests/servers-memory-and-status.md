# Tests that changed with the account for work in progress, and with the status of slow disks

- `AllBudgetsTest` was an expected failure that added up the budgets' limits. Those limits remain, so it now takes from the budgets until they refuse, and adds up what they hold.
- `EveryRequestInACrowdTest` has its cluster and its data in `CrowdedCluster`, which `AllRequestsAtOnceTest` uses too. Its callers, rows and demands are the same.
- `WatchdogTest`, `HeldBytesTest`, `UnsentBytesTest`, `Endpoint`, `PeerCertificatesTest` and `LentMessagesOverTlsTest` pass an account that never runs short to the constructors.
- `AllIsWellTest` has lost its expected failure, and also names disks whose syncs take 0.6, 0.75 and 0.9 s.
