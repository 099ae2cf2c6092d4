# Calls that ran out of time on an overloaded entry were aborted as conflicts

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the record.

**How it showed.** A process rewrote one entry faster than it could take turns, and three other writers joined in. Up to 5,000 calls waited their whole 10 s and were aborted as `CONFLICT`, and some were refused as `UNAVAILABLE`.

**Cause.** A timeout counted as an overload only if the whole process was congested. A line also counted a call that expired at its front as served, which kept its forecast too hopeful.

**Fix.** In both clients, a call that has spent over half its time behind its own process's calls, is refused as `OVERLOADED` if a line has lately had to refuse others. Only commits count as served. Our first fix asked only that several calls had committed meanwhile, and `HotKeyBacklogTest` found that it still refused ten seconds after an overload had ended.

**Test.** `WriteOrderTest.callsThatRunOutOfTimeBehindABacklogAreRefusedAsAnOverload`, and its like in `overload.test.ts`.
