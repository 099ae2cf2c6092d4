# A command takes an old status for the end of its change

Reports: B5. Harm: wrong answer. State: fixed.

**How it showed.** By reading. `hawser move` printed "The move has ended" as soon as a status lacked the move, which is also true at a gateway that has not heard of the order. So did `drain` and `remove`.

**Cause.** A status comes from the gateway's own copy of the directory, and nothing tied it to the order.

**Fix.** An order's answer has the directory's version, and the command waits on while a status has a lower one.

**Cost.** None.

**Test.** `OperatorTest.aStatusFromBeforeTheOrderIsNotTakenForItsEnd`, which fails without the comparison.
