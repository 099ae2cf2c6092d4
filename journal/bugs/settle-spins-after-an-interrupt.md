# The guide's `settle` spins on an interrupted thread

Reports: C19. Harm: hang. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** It made about a million calls of `resolve` in a few seconds.

**Cause.** `resolve` answered `Unknown` at once while the flag was set.

**Fix.** It throws `UnavailableException`, as the other blocking calls do.

**Cost.** A caller that is interrupted gets an exception in place of `Unknown`.

**Test.** `ThreadTroubleTest.resolveThrowsOnAnInterruptedThreadSoThatALoopAroundItEnds`, which failed before the fix. The first reproduction no longer shows it.

**Review.** A tester ran the guide's loop in a real Java process while a group was down, with the flag set beforehand, and with an interrupt during the wait. Both times the first `resolve` threw `UnavailableException` at once, and the flag stayed set. On a closed connection the loop ended after one call. Nothing was found.
