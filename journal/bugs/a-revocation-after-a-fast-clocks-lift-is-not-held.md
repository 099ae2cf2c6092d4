# A revocation after a lift by a fast clock is not held while the directory is down

Reports: issue 78. Harm: security. State: fixed.

**Found by** a trial of revocations on real servers.

**How it showed.** An operator whose clock was fast let a subject back in. Until that time had come, a new revocation failed while the directory was down, and no gateway enforced it.

**Cause.** A held revocation counts as [spent](../decisions/host/revoking-without-the-directory.md) if it was given before a recorded lift.

**Fix.** If the lift's time is still to come when the gateway takes the order, the order is dated after it. A late copy of an old order can so shut a subject out again, but only within that clock's error, and that errs on the safe side.

**Cost.** None.

**Test.** `UnrecordedRevocationsTest.aLiftByAFastClockKeepsNoLaterRevocationFromBeingHeld`.
