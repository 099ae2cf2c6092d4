# A slow spell that was long over turned a conflict into an overload

Reports: none. Harm: broken promise. State: fixed.

**Found by** reading the rule that [blames no rival in an overload](../decisions/client/a-burst-only-waits.md), before any release had it.

**How it showed.** A quiet process had two slow commits, as in a failover. A minute later, a rival kept a key from its only call until the deadline. That call was refused because its connection "starts transactions faster than the cluster commits them", and did not name the key. It was true that nothing had been written.

**Cause.** The rule asked whether the limiter's last interval had been slow. An interval ends only when further attempts come back, so in a quiet process the last one can be of any age.

**Fix.** In both clients, a slow interval counts only if it ended during the call, or within a slow spell of 6.5 s before it.

**Test.** `MissedDeadlineTest.soItIsInAQuietProcessWhoseLastCommitsWereSlowLongAgo`, and its twin in `kept-places.test.ts`.
