# Writers who have been served pass those who still wait

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the core, in an audit on starved cores.

**How it showed.** 400 like writers of one object made 331 commits, and a round outlasted the deadline. 129 of them had two or three commits, while 246 had none, though they had waited longer.

**Cause.** A session's first request for a key draws a [lot](new-connection-starves.md), which makes it older by at least one whole wait. But a shortcut is a session of its own. So a writer that was served through its main session draws again when it next asks, by its shortcut, and passes all who have kept their places. Every shortcut that is dialled anew brings another lot.
In the audit's record, about 65 second commits came while all were still trying, most of them 7 to 8.5 s after their calls began, just when lots are drawn. The other stories of `SlowHandoffsTest` missed it, since they do not count the first round.

The tester also saw uneven counts with 400 writers and a single server, to which there is no shortcut. Most of that came from how they were counted: the writers began no call after 20 s, so those who had waited longest dropped out, and the others were served again as the queue emptied. Counting only the first 20 s, one or two of 400 had a second commit.
Where all 400 shared seven threads, [rests](like-writers-count-as-slow.md) also let 5 to 7% of the turns pass older ones. No test shows that.

**Fix.** A shortcut draws no lots, since a process has one only because it has queued before.

**Cost.** None was measured.

**Test.** `SlowHandoffsTest.writersWhoHaveBeenServedDoNotPassThoseWhoStillWait` failed before the fix: after 30 commits, 8 of 30 writers had had none.
