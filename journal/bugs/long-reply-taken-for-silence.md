# A long list of shares costs a slow process its session

Reports: K19. Harm: hang. State: open.

**How it showed.** A list of 3,000 names needs 3.5 s on a link of 256 kbit/s. The process dropped its session five times, and failed at the deadline.

**Cause.** The reply is one packet, and the client hears nothing of it until it is whole.

**Fix.** Not tried yet. Large replies should go in fragments, as large objects do.

**Cost.** None yet.

**Test.** `SlowLinkLimitsTest.aLongListOfSharesIsNotTakenForSilence` is expected to fail.

**For users.** On a slow link, a long list of shares or a large admin reply never arrives.
