# A move to another gateway threw away an answer that was on its way

Reports: none. Harm: broken promise. State: partly fixed.

**Found by** the simulation, when another change drew one more random number.

**How it showed.** In `SlowHandoffsTest`, a call with a deadline of 1.2 s and a round trip of 80 ms ended as unknown, with no fault at all. The guide allows that only if the connection breaks. Nothing was lost or misreported.

**Cause.** The gateway had referred the process to another, to even out the load. The process sent its attempt with 182 ms left, and it committed. The candidate was ready 54 ms after the send, and the process closed its session with the answer on the way. The new session's answer came 32 ms too late. A planned stop did the same, and the TypeScript client had the same rule. The test was right.

**Fix.** A process that is asked to move lets the candidate's pulse pass while an attempt is unanswered that has less time left than a move may take, which is about nine round trips. It looks again at the next pulse. Before a planned stop it lets only four pass, so as not to hold the stop up. So a process that has such an attempt under way at five pulses in a row can still lose an answer there. To close that, it would have to hold back new attempts, or keep hearing the old session.

**Cost.** A move may come later, by up to a second before a planned stop. A process that always has such an attempt under way declines a referral after ten seconds, and stays.

**Test.** `AnswerDuringAMoveTest`, whose stories end as unknown without the fix. The one for the rest is an expected failure. In TypeScript, two tests in `routes.test.ts`.

**For users.** When its gateway is stopped on purpose, a process that keeps sending transactions with only a few round trips left to their deadlines may get an unknown outcome, which resolves as usual.
