# An accepted `move` is dropped if an earlier move of that share has just ended

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** On real servers without faults, an operator repeated a `move` while it was refused as "still moving". In 11 of 115 rounds the call that returned normally had no effect.

**Cause.** The order named the group in which its gateway had read the share, and the directory ignored it if the share had left that since. That suits only the balancer's plans. It also ignored an order for a move that was being called off.

**Fix.** An operator's order goes by where the share is when the order is applied. An order for a move that is being called off is refused.

**Cost.** None.

**Test.** `MoveShareTest.anOperatorsOrderHoldsThoughAnEarlierMoveHasEndedSinceItWasRead` and `aMoveThatIsBeingCalledOffIsNotTakenForTheOneThatIsOrdered`, which failed before the fix.

**Review.** A tester repeated the race on real servers, and no order was dropped in 78 rounds. In 43 more, a move was called off within 250 ms, and sometimes ordered again. In 20 of them the last call came too late to call a move off, and each time its answer had said "unless it has left already".
