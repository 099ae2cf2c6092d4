# A resumed continuous backup builds on a tail that is not durable

Reports: issue 78. Harm: lost data. State: fixed.

**Found by** the tester of the operator's tools, by reading.

**How it showed.** A trace of syncs shows that a resumed backup never synced the log from whose end it went on. A power cut soon after a kill could take that end, when the consumer had acknowledged later commits. No real power cut was tried.

**Cause.** A log is read through the page cache, which also has what its writer had not synced.

**Fix.** The backup syncs the last log before it begins another, or acknowledges anything.

**Cost.** One sync at each start and after each outage.

**Test.** `FollowerTest.theLogOfAnEarlierRunIsMadeDurableBeforeAnythingIsBuiltOnIt`.
