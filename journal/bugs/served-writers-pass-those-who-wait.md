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

**Review.** A tester ran 400 like writers against three real servers for 24 s, with bodies of 45 ms and the default deadline, twice with the fix and twice without. Without it, 49 and 56 writers had no commit, while 98 and 80 had two. With it all were served, and one commit in each run was a second that came before somebody's first. Throughput was the same.
The audit was repeated three times on few cores. With 743 commits all 400 were served, and one second commit passed those who waited, where 64 had in the audit that showed the bug. With 87 commits nobody had two, but 313 had none, so its row still fails where not all can be served in its time.
With 91 commits, beside other clusters and with many calls refused for a stale view, five writers had two or three while 316 had none. The cause of that was not found.
Scripts that connect anew, writers that keep replacing their shortcuts, and TypeScript writers with shortcuts were all served, the scripts and the TypeScript writers also while two servers were killed in turn. No count was wrong.
A script's second call on a key can no longer get a lot by a shortcut, which is as the known limits say. Such calls were seldom served either way: 2 of 18 without the fix, and 2 of 24 with it. Lots of readers, and ranks older than five minutes, were only read.
