# A dead holder's lease does not end while its leader keeps changing

Reports: K24. Harm: broken promise. State: fixed.

**Found by** the tester who checked the promises.

**How it showed.** A dead holder's leases outlived it by 29 s, while their share moved every few seconds.

**Cause.** The silence was in one leader's memory, so each new leader started it afresh. A share that had moved in was also searched only after up to 10 s.

**Fix.** All servers [keep the count](../decisions/store/leases.md#who-counts-silence), and a new leader asks them. A share is read as it arrives. The grace for holders that reconnect adds at most 10 s in all.

**Cost.** The polls, as for [an outage](an-outage-ends-a-live-holders-lease.md). The fix takes effect once the cluster has switched to version 9.

**Test.** `LeaseTest.aDeadHoldersEndsThoughItsLeaderKeepsChanging`, with moves and with restarts of all servers in turn. Both failed before the fix.
