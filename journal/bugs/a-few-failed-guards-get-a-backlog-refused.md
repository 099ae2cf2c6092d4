# A few failed guards got hundreds of sound overlapping calls refused

Reports: none. Harm: broken promise. State: partly fixed.

**Found by** a tester of the chains of writes.

**For users.** In a backlog of overlapping writes of one entry, each call whose guard or bound fails costs those behind it a round trip. After about 30 such calls, or three if the calls use several shares, the rest take a round trip each and may be refused. Save the latest value once the last save has ended.

**How it showed.** Of 200 guarded updates of one entry, 4 had guards that failed. At a round trip of 100 ms, 117 sound calls were refused as overloaded. Release 0.6.0 committed all 196.

**Cause.** A link that is rightly denied has all behind it abandoned. A call with conditions could be a link only in its first three attempts, and those counted. After three failed guards the whole backlog went one at a time.

**Fix.** The bound of three was made for links that span groups, which are denied with no cause of their own. A call on one share may now be a link in 31 attempts. It needs no bound for its own losses, as those lead to a turn. Both clients do this.

With no bound, 3,000 calls whose guards all fail would make 4.5 million attempts.

**Cost.** Such a backlog now makes up to 31 attempts for each call, where it made three.

**What is left.** A link cannot follow one that was denied for good, so each failed guard costs a round trip. A leader cannot tell which denials are final: a client runs a call again if its guard may hold in another stored form, and that call would then be overtaken. A cure needs the attempt to say so, which has not been tried.

**Test.** `TypedTextTest.aFewFailedGuardsCostABacklogOnlyARoundTripEach`, and "a backlog still goes together after a few of its guards have failed" in `overlapping-writes.test.ts`. Both failed without the fix. `andManyCostItNoMoreThanAFew` is expected to fail.
