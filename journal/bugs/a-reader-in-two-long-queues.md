# A transaction that waits in two long queues, and may only read in one, can starve

Reports: none. Harm: broken promise. State: open.

**Found by** a reviewer of the fixes for turns.

**How it showed.** On a real server, 25 processes read a busy object that their identity might only read, and wrote another. They and 25 rivals had bodies of 100 ms, so a round took over 3 s. In a minute the unluckiest had no commit.

**Cause.** It is the price of [a fix](a-waiting-reader-keeps-writers-out.md), which is kept, as the bug before it let a reader stop all writers. After 3 s such a turn keeps only one side, and may lose on the other.
Only an old rank serves it sooner. Its identity has that now and then, and it goes to whichever session asks first.

**Fix.** The wait was raised from half a second to 3 s, which spares ordinary queues. Next, hand the old rank to an identity's sessions in turn. That would end the starvation, though calls would still run out of time.

**Cost.** None.

**Test.** `TurnTakingTest.theSessionsOfAReaderShareItsOldRank` is expected to fail. It shows the cause only, as the simulation has no access control.

**For users.** A transaction that reads a busy object which it may only read, and writes another busy one, may starve if their queues take over 3 s.
