# Tests changed when objects moved to a second thread

**Second reading, in [the eighth check](../runs/0.4.0/checking-the-promises-8.md).** As strict or stricter. The traps were not run again.

| Test | Change |
|---|---|
| `DecidingAheadTest` | Stricter. Its commands and seeds are the same. The objects now lag at random, half of the plain attempts come through a table, and it also compares the objects and the applied times of keys |
| `VerdictsByBirthTest` | `remove` returns the verdicts that it used to hand to a callback. The assertions are the same |
| `DeletedShareTest` | The story of the checkpoints that let go of a share also runs with the objects deleted key by key |
| The simulation's `Shape` and `ServerTunings` | They also draw `handOverBytes`, so all later draws have shifted |

Traps 100 to 103, 106, 107, 110, 162 to 166 and 168 were planted again in the new code. Trap 167 was removed: it hid a write from its batch's table, and writes are now found without regard to their batches.
