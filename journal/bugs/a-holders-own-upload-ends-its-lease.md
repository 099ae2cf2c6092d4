# On a slow link, a holder's own commit ends its lease

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the record.

**How it showed.** At 256 kbit/s, a commit of 300 KB took ten seconds to go up. Its process's lease of 5 s ended meanwhile, though its bytes were arriving all the time. Release 0.4.0 does the same.

**Cause.** The messages that keep a lease queue behind the attempt in the session's one stream, and the gateway counted only whole messages.

**Fix.** The gateway remembers a session's open leases, and counts them as heard while it answers for held-up probes (`LeaseWords`). That serves every client, also those of 0.4.0. Java now speaks of a lease as soon as it is made, as TypeScript did, so the first word is ahead of the acquire.

**Cost.** A gateway keeps about 100 bytes for each open lease, within its identity's budget. A holder that freezes keeps its lease until its socket's buffer has drained.

**Test.** `SlowLinkLimitsTest.anUploadEndsNoLeaseOfItsProcessButItsDeathDoes` failed before the fix.

**Review.** The tester of this fix broke the link during the upload. The next session sent the attempt again before it spoke of the lease, which then ended. Both clients now speak of their leases first, and the test has that case.
