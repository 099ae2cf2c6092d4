# A shortcut is left alone for seconds after an election

Reports: none. Harm: broken promise. State: fixed.

**Found by** the author of ae2f6d68, while working on other fixes.

**How it showed.** Two seconds after a leader had lost power, some writers of a hot key still went by way of their own gateways.

**Cause.** It came with [eras](copies-go-on-with-a-lost-history.md). A shortcut that brings a new era before the main session does is given up, and its address was then rested for 2 to 4 s, as if it had failed.

**Fix.** Both clients dial it again at their next tick.

**Cost.** None.

**Test.** `StormByShortcutTest.theShortcutsFollowANewLeader`, which is unchanged, and "a shortcut of another era is dialled again at the next tick" in `shortcuts.test.ts`. Both failed before the fix.

**Review.** A tester had two Java and two Node processes rewrite one key, and killed or froze its leader six times, with proxies that noted each dial. Every process had a lasting shortcut to the new leader within 1 s, from one dial, and all 8,917 confirmed values were distinct. No shortcut was given up there, so the changed lines were only read. They allow one dial a tick. In an earlier run, whose sampling also stalled the links between the servers, shortcuts took up to 3.1 s in two of six faults and were not seen in one, and 21 calls were refused. Its values were right too. Nothing was found.
