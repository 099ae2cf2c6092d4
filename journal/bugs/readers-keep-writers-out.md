# The read right is enough to keep all writers out

Reports: X12. Harm: security. State: fixed.

**Found by** the reviewer of security.

**How it showed.** Eighty sessions of one identity took overlapping turns that read a whole share, each at the oldest rank. The share's writer had no commit in 15 s.

**Cause.** A rank is the process's own word, so each new turn went ahead of the waiting writer. The ration of readers' turns went by session.

**Fix.** Work on a share that its identity may only read is ranked at most 100 ms back, so it cannot pass a writer who has waited longer. One turn of the identity at a time may keep an older rank, on the whole gateway and for a twentieth of the time. No turn is refused for this, as many honest processes may share an identity.

**Cost.** Such processes mostly lose their place when they have to queue again. A hostile reader can still make each commit wait for turns that were asked for before it, which last half a second at most, after a wait of up to 3 s.

**Test.** `TurnTakingTest.anIdentityThatMayOnlyReadGoesAheadOfWaitingWritersOnlyNowAndThen` and `anAttemptThatUsesAShareWhichItMayOnlyReadHasNoOldRank`, which failed before the fix. On real processes the writer now had 54 commits in 15 s, with gaps of 0.3 s at most.

**Review.** A second person reran the reproduction, and also its variant with commits across groups that read the whole share. The writer had 58 and 68 commits in 15 s, with gaps of 0.4 s at most. Many identities or gateways were not tried.

A third person reran both after lots had come, with 48 and 63 commits and the same gaps, and found [another road](a-waiting-reader-keeps-writers-out.md), which is closed.
