# A transaction that waits in two long queues, and may only read in one, can starve

Reports: none. Harm: broken promise. State: fixed.

**Found by** a reviewer of the fixes for turns.

**How it showed.** On a real server, 25 processes read a busy object that their identity might only read, and wrote another. They and 25 rivals had bodies of 100 ms, so a round took over 3 s. In a minute the unluckiest had no commit.

**Cause.** It is the price of [a fix](a-waiting-reader-keeps-writers-out.md), which is kept, as the bug before it let a reader stop all writers. After 3 s such a turn keeps only one side, and may lose on the other.
Only an old rank serves it sooner. Its identity has that now and then, and it goes to whichever session asks first.

**Fix.** The wait was first raised from half a second to 3 s, which spares ordinary queues. Handing the old rank to an identity's sessions in turn was tried next. By itself it changed nothing that 90 s could show, as an identity has that rank about once a minute under such a load.

So the 3 s now run from the last write to the turn's keys in each share that it may only read. While older work still writes those, the turn holds up nobody who would not wait anyway, and its identity cannot make that last. The gateway finds such writes in the share's tail.
The line for the old rank is kept, for a turn that has to let go of one side all the same. A session joins it when it has missed that rank twice.

| On a real server, in 90 s, with bodies of 100 ms | Before | After |
|---|---|---|
| 25 such processes and 25 rivals: their commits, and those of the unluckiest | 38 and 0 | 266 and 5 |
| Their calls that failed | 206 | 63 |
| 40 such processes and 2 rivals, in one group: their commits, and those of the unluckiest | 211 and 1 | 376 and 5 |
| Their calls that failed | 226 | 123 |
| The commits of those 2 rivals | 182 | 124 |

Each is one run, on busy cores.

**Cost.** A hostile reader that claims a busy key and a quiet one of one share can make the quiet one's writers wait for the busy one's queue and 3 s more. It could make them wait for that queue before.
A gateway searches up to 256 KB of a tail for each share of a reader's turn that has waited 3 s. Calls still run out of time, if they wait over 3 s more on the side that they write than on the other. No format changes.

**Test.** `TurnTakingTest.theSessionsOfAReaderShareItsOldRank` was the expected failure, and `aReadersTurnKeepsAllItsClaimsWhileOthersStillWriteWhatItMayOnlyRead` fails without the fix. The simulation has no access control, so only the runs above show the whole.

**Review.** A tester repeated the run of 25 and 25 on a real secured server for 60 s: 240 commits, 8 for the unluckiest, and 7 failed calls. A hostile reader then claimed all of a share with ten busy writers, while it waited behind its own long turn. A quiet key's writer waited 4 s at most, and no call of its failed. That is weak evidence, since the attack held anybody up in only two of ten runs. By reading, only older work writes what such a turn claims, so its identity cannot prolong the wait. The line for the old rank was only read.
A later tester showed that the identity [can prolong it](a-reader-staggers-its-turns.md), so the wait now ends after 8 s.
