# After a slow spell, processes are refused for minutes for their origins

Reports: L7. Harm: broken promise. State: fixed.

**Found by** the tester of load.

**How it showed.** 200 processes had unknown outcomes for 20 s. On the idle cluster 190 of them then had every call refused as `OVERLOADED`, and came back at two a second.

**Cause.** The library took a new origin after each unknown outcome, and so used up its identity's ration by itself.

**Fix.** Both clients replace their origin at most every 10 s, and acknowledge nothing between an unknown outcome and the replacement. A gateway gives each session one origin every 5 s outside the ration, so the library does not depend on that however many processes share it.
A session could already get four by connecting anew.

**Cost.** After a second unknown outcome within 10 s, the process's commits for the rest of those 10 s are kept as long as unacknowledged ones are. A longer gap would have made that a way to fill the heaps.

**Test.** `LateRefusalsTest.theUnknownOutcomesOfASlowSpellDoNotUseUpTheirIdentitysOrigins`, which was the expected failure. `OutcomesTest`, `ids.test.ts` and `LimitsTest` hold the rules. On a real server, the first reproduction had no refusal, and all 200 processes committed within 5 s of the spell's end.

**Review.** A second person read both clients and the gateway, and found no acknowledgement that passes an unknown outcome. A session's free origin gives less than connecting anew does.
A process that has an unknown outcome every few seconds acknowledges next to nothing, so nearly all its outcomes are kept for a day. They count as history, so that ends in refusals and not in a crash. This is from reading.
