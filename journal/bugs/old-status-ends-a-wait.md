# A command takes an old status for the end of its change

Reports: B5. Harm: wrong answer. State: fixed.

**Found by** the reviewer of answers from stale state.

**How it showed.** By reading. `hawser move` printed "The move has ended" as soon as a status lacked the move, which is also true at a gateway that has not heard of the order. So did `drain` and `remove`.

**Cause.** A status comes from the gateway's own copy of the directory, and nothing tied it to the order.

**Fix.** An order's answer has the directory's version, and the command waits on while a status has a lower one.

**Cost.** None.

**Test.** `OperatorTest.aStatusFromBeforeTheOrderIsNotTakenForItsEnd`, which fails without the comparison.

**Review.** A second person ordered 40 moves at one gateway, and asked for the status at another that heard of the directory late. 29 statuses lacked a move that had not ended, and each had a lower version than the order's answer. None with a sufficient version was wrong.
