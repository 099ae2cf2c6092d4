# A call that only read got a time below that of an earlier, confirmed commit

Reports: the simulation. Harm: wrong answer. State: fixed.

**Found by** the simulation's check of the order of times, on the day on which followers began to count the majority themselves. No release had it.

**How it showed.** A reader's time equalled that of a commit which had been confirmed before it began. We first suspected the judge, as that reader had seen the commit. But in a scripted story, a reader in another process got a time 8.5 ms below it, against promise 10. What it read was right, but as a token its time would not have covered the commit.

**Cause.** A sole group gave such a call the time after the last that its leader had applied when the call arrived. A follower can now confirm a commit before the leader has applied it.

**Fix.** The call gets a time after all that the leader has decided. The leader's other answers about what has been confirmed take their time only after a later batch has been applied, and needed no change.

**Test.** `ConfirmedAheadOfTheLeaderTest`.
