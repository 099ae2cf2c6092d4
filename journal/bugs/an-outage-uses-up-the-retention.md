# A long outage uses up the time in which its unknowns could be resolved

Reports: B3. Harm: wrong answer. State: fixed.

**Found by** the reviewer of answers from stale state.

**How it showed.** A group was down for 70 minutes. Ten seconds after its return, the ids that had been unknown all that time resolved as `Expired`.

**Cause.** The floors were held meanwhile, but the gauges went on aging, so the floors then rose in one leap. An outage of the directory stops resolves as well, and did not even hold the floors.

**Fix.** An `AgeGauge` counts only the time in which every group, and the directory, has a leader, and in which it hears a gateway that is ready or has processes. A pause of its own server does not count either.

**Cost.** Ledgers keep their records for longer by the length of an outage, and now grow while the directory is down too, or while most of a group's replicas hear no gateway directly.

**Test.** `OutcomesInAnOutageTest`, for a group and for the directory, with a retention of 20 s. Both failed before the fix. The first reproduction now passes.

**Review.** A second person tried outages of two stores, of all disks and of two groups by turns, and a pause of all servers, and the fix held. It broke when the only gateway was down or cut off, as no id can be resolved then either. That time no longer counts. `OutcomesInAnOutageTest.anIdResolvesOnceAGatewayIsBack` failed before.

A third person checked by reading that a server counts its own gateway, so that a cluster of one server still forgets its outcomes.
