# An overload costs more than in 0.5.0

Reports: K25. Harm: broken promise. State: fixed.

**Found by** [the comparison with 0.5.0](../runs/0.6.0/against-0.5.0.md#the-port), on quiet cores.

**How it showed.** Under twice the load that a cluster can carry, it committed only 55 to 82% of its capacity, and was normal 11 to 13 s after the overload.

**Cause.** In the same runs 0.5.0 kept 92% or more, and was normal after 2 to 3 s. Since `f6f95637f` a queue refuses nothing until it has stood for 6.7 s, and then keeps that much work, so that [a change of leader refuses no call](../decisions/client/refusing-by-the-queue.md). That has two costs.

- **The backlog** takes 13 s to work off at half the load.
- **The hot share stays in [the storm](the-abort-storm.md) throughout.** Release 0.5.0 refused a growing line of turns after about 1.5 s.

A tester switched these in `peak --scale 0.1 --gateways 1 --fault overload`, on eight cores of a busy machine. The queue's memory, which we had suspected, was not the cause.

| | Thousands a second in the overload | Normal after, s | An edit awaits turns, ms |
|---|---|---|---|
| 0.5.0 | 13.9; 13.8 | 5.8; 9.8 | 426; 566 |
| 0.6.0 | 10.9; 8.9 | 9.8; 10.9 | 2,614; 2,136 |
| The process's own queue is kept to a second | 7.5 | 7.9 | 2,004 |
| Queued entries keep off the shortcut, as they now do | 12.7 | 10.9 | 2,684 |
| A call is refused while its process's oldest request for a turn in the share is a second old | 14.9 | 5.9 | 131 |

**Fix.** The last of those also refuses bursts. Instead [a queue that keeps growing is cut](../decisions/client/cutting-a-growing-queue.md), in both clients. Two runs then kept 94 and 97%, and were normal after 2.8 s. The header alone took 5 to 6 s.

**Cost.** A raised load that lasts over 3 s is refused, though its calls might have met their deadlines.

**Test.** [The tests that had been eased](../changed-tests/the-abort-storm.md#restored) pass as they were. `GrowthTest` draws stalls and bursts that must not be cut.
