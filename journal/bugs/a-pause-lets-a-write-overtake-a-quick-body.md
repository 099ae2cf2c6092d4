# A pause of the process lets a Java write overtake an earlier, quick body

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the clients' calls, by reading.

**How it showed.** A thread started two writes of one entry, and the second body ended first. The process then stood still for over 250 ms, as in a long garbage collection. On waking it sent the second write first, so the entry ended as the first.

**Cause.** A call passed all earlier bodies once it had itself waited for 250 ms. That time also held pauses, and the earlier call's wait for room.

**Fix.** Each body has its own time, which counts from the first sweep that finds it under way. A pause that begins after that sweep still counts.

**Test.** `WriteOrderTest.aPauseOfTheProcessDoesNotMakeABodySlow`.
