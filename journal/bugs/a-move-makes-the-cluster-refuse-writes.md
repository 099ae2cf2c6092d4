# A move that cannot fit makes the whole cluster refuse writes

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of several groups.

**How it showed.** Data took 34% of each heap, and an operator moved the largest share. About 20 small commits to another share were refused as `CLUSTER_FULL`.

**Cause.** The target stopped copying only at the level at which writes are refused too, and it learned of that level from heartbeats, which are late.

**Fix.** Before each piece, the target's leader works out what each of its stores would hold: what that has last reported, and what the group has gained since. It calls the move off at 48%, where writes are refused from 50%. If several groups receive shares, it takes the others to gain as quickly.
Refusing the order at the start was considered. That needs each share's size at the gateway, and would miss moves that fit only one at a time.

**Cost.** A move that would have ended between 48% and 50% is called off. Other writers that add 2% of a heap before the copy is freed are still refused. The indexes of a share are built after it has arrived, and are not foreseen.

**Test.** `LittleRoomTest.aMoveThatCannotFitFailsNoWriter` failed before the fix. `aMoveThatJustFitsArrives` guards the other side.
