# Outcomes expire while half of the stores are away

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the record, by reading.

**How it showed.** Two of four stores were down, and each group had kept its majority. No id can be resolved then, but the time counted against the outcomes' retention. After the outage, a commit's id resolved as expired.

**Cause.** An answer to `resolve` waits for a time round. The test of whether ids can be resolved knew only of groups and gateways.

**Fix.** It also asks whether enough stores for a round are in reach.

**Test.** `OutcomesInAnOutageTest.anIdResolvesOnceMostStoresAreBack` failed before the fix.
