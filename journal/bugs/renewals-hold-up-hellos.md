# Renewals without rights hold up every hello

Reports: none. Harm: security. State: fixed.

**Found by** a reviewer of the fixes for security.

**How it showed.** 3,700 sessions of a token without rights renewed it without pause. On a busy machine with JDK 17, an admin's welcome then took 3.5 to 4.3 s. A gateway gives a hello up after 5 s, though that was not seen.

**Cause.** Hellos and renewals waited in one queue. A hello costs its sender a TLS handshake, but a renewal costs nothing, so sessions could keep the queue nearly full.

**Fix.** Renewals have a queue and threads of their own. Such a flood can still delay other renewals. A session whose renewal finds that queue full is sent elsewhere, as before, and its next hello is not held up.

**Cost.** Two more threads on a secured server.

**Test.** `JwtAuthenticatorTest.aFullQueueOfRenewalsHoldsUpNoHello`, which fails if both share a queue. On a real server with 4,100 such sessions, the welcome now took 0.2 to 1.5 s.

**Review.** A tester had 3,915 sessions without rights renew on a real secured server, on an overloaded machine. With a renewal a second from each, both threads for renewals were busy and those for hellos idle, and ten connects of an admin took 0.1 to 1.5 s, against 0.3 s at most before the flood. With five a second, eight took up to 2.5 s, one 4.7 s and one 7.2 s, and all succeeded. Commits then took up to 2 s too, so that points to a lack of processor time and not to a shared queue, but it was not shown. A full queue, keys from an address, and honest renewals during a flood were not tried.
