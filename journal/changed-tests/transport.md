# Tests that changed with the cheaper transport

| Test | Change | Why |
|---|---|---|
| `SlowLeaderTest.norForAMoment` | It is no longer expected to fail | It passes, with its limits and seeds as they were |
| `PeerCertificatesTest` | Its greeting has version 6 | The peers' wire has a new number |
| The replication harness's `Ledger` | It has room for just the usual length of log | So the old tests get no rest between checkpoints, and still meet checkpoints that are replaced quickly |
| `Storm` | Leaders announce commits at once for half of the time | It covers the new notices |
