# A reader's turn that waits in its own share keeps the writers of another out

Reports: none. Harm: security. State: fixed.

**How it showed.** An identity could write one share and read all. It held a long turn on a key of its own, and asked for a second turn on that key and on the whole of another share. It withdrew that one before it came, and asked again.
The other share's only writer had no commit in 30 s.

**Cause.** A turn holds others off while it waits at the front of a queue, or is ready in only some of its groups. The [limits on readers](readers-keep-writers-out.md) counted only from its grant, and the identity decided when that came.

**Fix.** A turn that claims a share which its identity may only read, and that has waited half a second, keeps only its claims on the share on which it has lost. If it may write that share, it keeps all that it may write. It keeps its rank. Both clients name the share of their latest loss first.
So it then either holds off no other share's writers, or waits for nothing that its identity controls. The pause after an old rank now also pays for that first half second, if the turn is in several shares or is withdrawn.

**Cost.** A transaction that is contested on both sides, in queues of over half a second, may lose turns until it gets its identity's old rank. A hostile reader can make a commit wait for about a second. No format changes.

**Test.** `TurnTakingTest.aReadersTurnThatWaitsLongLetsGoOfTheSideOnWhichItHasNotLost` and `aReadersOldRankIsPaidForThoughItsTurnIsWithdrawnBeforeItComes`, which failed before the fix, as did `ContentionTest.aTurnNamesFirstTheShareOfItsLatestLoss`.
On a real server the writer now had 212 commits in 30 s, with gaps of 1.1 s at most. When the turn was withdrawn every 0.4 s, it had 70, with gaps of 0.8 s.
