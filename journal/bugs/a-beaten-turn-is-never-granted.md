# A turn that is beaten before its grant is sent waits for 0.3 s

Reports: none. Harm: broken promise. State: fixed.

**Found by** a review of the rule that a late winner ends its rival's turn, and then by seed 1194 of the simulation. No release had it.

**How it showed.** A call on two hot objects waited for 63 commits of six processes, where 36 are allowed.

**Cause.** A grant to a gateway that the leader feeds is sent only once the log has reached its time. If another attempt won meanwhile, the leader ended that turn, and told the lane only with its next repeat. The process heard nothing until then.

**Fix.** A winner ends only a turn whose grant has been sent.

**Cost.** The other kind keeps its turn, which it will lose, as it did before that rule.

**Test.** `TurnsTest.aGrantThatAwaitsTheLogIsSentThoughAnotherAttemptWinsMeanwhile`.
