# Renewals without rights hold up every hello

Reports: none. Harm: security. State: fixed.

**Found by** a reviewer of the fixes for security.

**How it showed.** 3,700 sessions of a token without rights renewed it without pause. On a busy machine with JDK 17, an admin's welcome then took 3.5 to 4.3 s. A gateway gives a hello up after 5 s, though that was not seen.

**Cause.** Hellos and renewals waited in one queue. A hello costs its sender a TLS handshake, but a renewal costs nothing, so sessions could keep the queue nearly full.

**Fix.** Renewals have a queue and threads of their own. Such a flood can still delay other renewals. A session whose renewal finds that queue full is sent elsewhere, as before, and its next hello is not held up.

**Cost.** Two more threads on a secured server.

**Test.** `JwtAuthenticatorTest.aFullQueueOfRenewalsHoldsUpNoHello`, which fails if both share a queue. On a real server with 4,100 such sessions, the welcome now took 0.2 to 1.5 s. Nobody else has reviewed this fix.
