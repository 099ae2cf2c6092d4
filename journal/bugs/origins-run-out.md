# After a slow spell, processes are refused for minutes for their origins

Reports: L7. Harm: broken promise. State: open.

**How it showed.** 200 processes had unknown outcomes for 20 s. On the idle cluster 190 of them then had every call refused as `OVERLOADED`, and came back at two a second.

**Cause.** The library takes a new origin after each unknown outcome, and so uses up its identity's ration by itself.

**Fix.** Not tried yet. Take a new origin only now and then, and acknowledge nothing meanwhile.

**Cost.** None yet.

**Test.** `LateRefusalsTest.theUnknownOutcomesOfASlowSpellDoNotUseUpTheirIdentitysOrigins` is expected to fail.

**For users.** After thousands of unknown outcomes, the processes of one identity may be refused as overloaded for minutes.
