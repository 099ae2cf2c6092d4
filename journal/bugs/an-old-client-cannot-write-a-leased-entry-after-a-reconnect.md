# After a reconnect, a client of 0.4.0 cannot write a leased entry

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the clients' fixes.

**What happened.** For an eighth of a long lease's time to live after a reconnect, a TypeScript client of 0.4.0 is refused if it looks at the lease and writes its entry.

**How it showed.** With a lease of an hour, such calls took their whole deadline and ended as unknown, for up to half an hour.

**Cause.** [Our fix for old holders](an-old-holder-loses-its-lease.md) caused it. A new session waited for half the time to live to hear whether the lease is its own. Each copy of the attempt waited 8 s, and the next was sent meanwhile.

**First fix.** The wait ends 4 s after the holder's word is due. If that is over 8 s away, the call is refused at once.
Java of 0.4.0 speaks of all its leases at each welcome, after the attempts that it repeats. It is the only client that uses no WebSocket. So such a session waits only for the next probe, at most a quarter of a second, and its rivals commit too.

**What that left.** The refusal in TypeScript. TypeScript of 0.4.0 says nothing of its leases until that is due, and nothing that a gateway sends makes it. Until then its holder sends the same bytes as a rival. To take both for rivals would fence a running holder and leave its entry for ever. To take both for holders would delete a rival's confirmed value. The gateways could ask each other whose session keeps the token, which would clear most rivals. That was not built.

**Fix.** Release 0.6.0 no longer serves clients of 0.4.0, so the gateway no longer guesses who holds a lease. Every client since 0.5.0 proves that with a guard of its own.

**Test.** `LeaseTest.soonAfterAReconnectAWriteOverALongLeaseCommits`, and `SessionsTest` for the refusal of the old client.
