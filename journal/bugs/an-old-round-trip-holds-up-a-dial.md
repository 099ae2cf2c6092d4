# An old round trip makes a process wait long for a dial that is lost

Reports: none. Harm: hang. State: fixed.

**Found by** the simulation.

**How it showed.** In a harsh seed, a process on a throttled link was paused for 2.7 s, and later dialled into a black hole. Ten seconds on, and 8 s after all faults had healed, it was still waiting for that welcome.

**Cause.** A dial is allowed five round trips, by the least of the last three probes. All three had queued on the link and lain through the pause. Nothing bounded the result, which also delayed the state `DISCONNECTED`. A long reply on a slow link can do the same.

**Fix.** In both clients the round trips add at most 3 s to a dial, or 6 s if the last went unanswered. That is more than a first connection gets. They add at most 3 s to the time until commits are refused.

**Cost.** A process whose round trip really is over a second may need a second dial, and is `DISCONNECTED` meanwhile.

**Test.** `OldRoundTripTest`, and "round trips that were held up…" in `slow-link.test.ts`. Both failed before the fix. The seed passes on the code that it failed on, with this bound added.

**Review.** A second person read the change in both clients, and found nothing. The bound leaves a later dial at least the time that a process's first dial gets.
