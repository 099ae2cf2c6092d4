# A process waits for minutes beside a store that it can reach

Reports: K9 P9. Harm: hang. State: open.

**How it showed.** Twenty gateways were cut from the stores. A process that could reach the stores made its first commit after 844 s.

**Cause.** It asks one address at a time, at gaps that grow to a minute, and the stores come last.

**Fix.** Not tried yet. Asking all at once would have every process dial every gateway while a group is down. The gateway should name the gateways that it cannot hear, as only those can be better off.

**Cost.** None yet.

**Test.** `ReachableServerTest.whenTwentyGatewaysAreCutFromTheStoresAProcessSoonTriesAStore` is expected to fail.

**For users.** If all of a program's gateways are cut from the stores, it may take minutes to try a store that it can reach.
