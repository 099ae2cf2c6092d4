# The guide's `settle` spins on an interrupted thread

Reports: C19. Harm: hang. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** It made about a million calls of `resolve` in a few seconds.

**Cause.** `resolve` answered `Unknown` at once while the flag was set.

**Fix.** It throws `UnavailableException`, as the other blocking calls do.

**Cost.** A caller that is interrupted gets an exception in place of `Unknown`.

**Test.** `ThreadTroubleTest.resolveThrowsOnAnInterruptedThreadSoThatALoopAroundItEnds`, which failed before the fix. The first reproduction no longer shows it.
