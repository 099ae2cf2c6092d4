# A reader's turn that waits in its own share keeps the writers of another out

Reports: none. Harm: security. State: fixed.

**Found by** a reviewer of the fixes for turns.

**How it showed.** An identity could write one share and read all. It held a long turn on a key of its own, and asked for a second turn on that key and on the whole of another share. It withdrew that one before it came, and asked again.
The other share's only writer had no commit in 30 s.

**Cause.** A turn holds others off while it waits at the front of a queue, or is ready in only some of its groups. The [limits on readers](readers-keep-writers-out.md) counted only from its grant, and the identity decided when that came.

**Fix.** A turn that claims a share which its identity may only read, and that has waited 3 s, keeps only its claims on the share on which it has lost. If it may write that share, it keeps all that it may write. It keeps its rank. Both clients name the share of their latest loss first.
So it then either holds off no other share's writers, or waits for nothing that its identity controls. The pause after an old rank now also pays for those 3 s, if the turn is in several shares or is withdrawn.

**Cost.** A hostile reader can still make a commit wait for about 3.5 s. No format changes.
An honest transaction pays if it reads a busy object that it may only read, writes another busy one, and waits over 3 s. It then loses turns until it happens to get its identity's old rank.
With 25 such writers and 25 rivals, all with bodies of 100 ms, they made 106 commits in a minute instead of 227. Of their calls 87 ran out of time instead of one, and the unluckiest had no commit, which has [since been mended](a-reader-in-two-long-queues.md). With bodies of 30 ms no call failed.
A limit of half a second was tried first, and failed calls with those too. To spare such transactions, a leader would have to tell whose doing a wait is.

**Test.** `TurnTakingTest.aReadersTurnThatWaitsLongLetsGoOfTheSideOnWhichItHasNotLost` and `aReadersOldRankIsPaidForThoughItsTurnIsWithdrawnBeforeItComes`, which failed before the fix, as did `ContentionTest.aTurnNamesFirstTheShareOfItsLatestLoss`.
On a real server the writer now had 59 commits in 30 s, with gaps of 3.6 s at most. When the turn was withdrawn every 2.5 s, it had 12, with gaps of 2.5 s.

**Review.** A tester attacked a real secured server with one group, where eight writers each had a key of their own. Turns that waited behind the reader's own long turns, and claimed one key each, held a writer up for 3.1 s at most, and no call failed. But [the later rule](a-reader-in-two-long-queues.md) that a write starts the 3 s again opened another road. Turns that also claim the keys of earlier writers let those through one by one, and so prolong each other. Ten calls then ran out of their 10 s in a minute, and with 14 writers and longer deadlines one took 18 s. That was reported as a new find. Turns in several groups, and the pause after an old rank, were only read.
