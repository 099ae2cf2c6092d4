# A body that opens a share fails if other code closes that share meanwhile

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the clients.

**How it showed.** A Java body opened, wrote and closed a share, which another thread had open and then closed. The call threw `ShareNotOpenException`, in 7 of 781 calls under load.

**Cause.** A call kept a share open only if it was newer than the call's snapshot. Any other that was closed before the attempt was sent ended the call.

**Fix.** The body runs again. It then opens the share anew, or else throws as before. A TypeScript body cannot open shares.

**Cost.** One more run of a body whose share has been closed or deleted.

**Test.** `OutcomesTest.aBodyThatOpensAndClosesAShareCommitsThoughItsOtherUserLeavesMeanwhile`, which failed before the fix.

**Review.** A tester repeated the first case three times on a real server, and each committed. Threads that opened, used and closed three shares for 15 s had no failure in 1,267 rounds, and the counts were right.
