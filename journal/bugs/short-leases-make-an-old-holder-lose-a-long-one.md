# Many short leases make a holder of 0.4.0 lose a long one

Reports: none. Harm: broken promise. State: fixed.

**Found by** a developer, who read `LeaseProofs` for its edge cases.

**How it showed.** A process of 0.4.0 held a lease of an hour, and opened and closed 17,000 others. When it then changed its value, it was fenced, and its entry stayed for ever.

**Cause.** [Our fix for old holders](an-old-holder-loses-its-lease.md) knew only a session's latest 16,384 tokens, closed ones included, and took the owner of any other for a rival.

**Fix.** It also asks `LeaseWords`, which has all the session's open leases, as far as the gateway has room for them.

**Cost.** None.

**Test.** `LeaseTest.aHolderOfTheLastReleaseKeepsALongLeaseThroughAReconnectAndManyShortOnes` failed before the fix.
