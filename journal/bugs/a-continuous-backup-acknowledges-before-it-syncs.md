# A continuous backup acknowledges commits that it has not synced

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of the operator's tools, by reading.

**How it showed.** After a sync of more than a second, the next increment was acknowledged without one. A full store may give those commits up, so a power cut of the backup's machine would leave a gap. It was shown in a test, and not with a real power cut.

**Cause.** An acknowledgement was due a second after the start of the last sync, as measured at its end, whether or not this increment was synced.

**Fix.** It acknowledges only right after a sync. It also does so at each log's first sync, as logs that lasted less than a second were never acknowledged.

**Cost.** None.

**Test.** `LogPaceTest`, which failed before the fix.
