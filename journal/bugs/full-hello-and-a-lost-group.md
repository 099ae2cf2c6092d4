# With very many shares, one lost group stops the whole process

Reports: C20. Harm: broken promise. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** A process had more shares than its hello could name. After a new session in an outage, its view stood still and nothing was sent.

**Cause.** The other shares were asked for in one request, which waited for the lost group.

**Fix.** If that request fails for a passing reason, its shares are set aside, and come back as pulses allow.

**Cost.** Healthy shares among them are unavailable for a moment.

**Test.** `SharesAsideTest.aLostShareThatTheHelloHadNoRoomForDoesNotStopTheOthers`, which failed before the fix. The first reproduction no longer shows it.

**Review.** A second person read it for a stale copy. A share that goes from adrift to aside keeps the view at which it left the frames, so its return misses nothing.
