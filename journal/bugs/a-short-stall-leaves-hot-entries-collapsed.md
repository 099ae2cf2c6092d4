# After a slow spell of four seconds, a hot share stays collapsed and ordinary calls fail

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the limits, on one machine. `peak --scale 0.1 --rate 2.6` ran calmly with a leader that had 67% of one core, and for four seconds it got 25%.

**How it showed.** Twenty seconds later an edit took 2.4 s or failed, where it had taken 15 ms. Up to 50,220 ordinary calls failed. One run never recovered, and one did after 27 s.

**Cause.** There were two.

1. Once tickets stand on most entries, every edit needs a turn. All those turns went by the header's shortcut, so the leader's own lane made their frames. That filled the leader's core, a turn took twelve times as long, and the tickets stayed.
2. A process with a backlog and some losses lowered the delay that it allows from 120 ms towards 15. The delay was not its doing, and did not fall. So its rate fell, and its window followed its rate down.

**Fix.** In both clients, the other keys of a hot share keep off the shortcut for 5 s after a turn on one of them has waited over 100 ms. While the last such turn waited so long, a loser also skips its second try, which the tickets would hold off. The rule that lowered the allowed delay is deleted.

A first form sent only the next turn by the gateway. That ended the tester's storm, but the simulation then showed [a milder one](../decisions/client/what-a-queued-turn-costs.md#options) that lasted. [The leader's word](../decisions/store/a-turn-that-has-waited.md) has since replaced both rules, and those keys never use the shortcut.

**Cost.** Calm turns keep their shortcut. A turn in a queue, or soon after one, takes two more hops. The deleted rule had once gained an eighth in an overload on four busy cores ([8,000 commits a second for 7,000](../decisions/client/a-burst-only-waits.md#is-the-window-a-limit)), and nothing on 32.

**Test.** `AbortStormTest` gives the simulated stores a cost for their work, and slows the leader for four seconds. With 0.6.0's clients the entries never drain, with three seeds of three, and its second story fails with the first form of the fix. The rules themselves are in `ShortcutTest.theSharesOtherKeysTakeTheirTurnsByTheGateway` and `aLoserTriesAgain…`, with twins in `shortcuts.test.ts`.
