# An open on a link that breaks never succeeds, and outlasts its deadline

Reports: K17. Harm: hang. State: open.

**How it showed.** A link of 256 kbit/s broke every 30 s. An open of 2 MB with a deadline of 10 s failed after 429 s, and the process's other share stood still all that time.

**Cause.** The staged copy is thrown away with the session, and the time of a lost download does not count.

**Fix.** Not tried yet.

**Cost.** None yet.

**Test.** `SlowLinkLimitsTest.anOpenEndsThoughTheLinkBreaksMoreOftenThanTheShareTakesToArrive` is expected to fail.

**For users.** On a link that breaks more often than a share takes to arrive, its open hangs for minutes and then fails.
