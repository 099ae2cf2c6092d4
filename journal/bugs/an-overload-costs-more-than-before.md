# An overload costs more than in 0.5.0

Reports: K25. Harm: broken promise. State: open, without a test.

**Found by** [the comparison with 0.5.0](../runs/0.6.0/against-0.5.0.md#the-port), on quiet cores.

**For users.** At twice the load that one machine can carry, 77 to 97% of its capacity commits, and calls are normal 3 to 5 s after the overload, where the goals are 95% and 3 s.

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

**Fix so far.** The last of those also refuses bursts. Instead [a queue that keeps growing is cut](../decisions/client/cutting-a-growing-queue.md), in both clients. Two runs then kept 94 and 97%, and were normal after 2.8 s. The header alone took 5 to 6 s.

**Cost.** A raised load that lasts over 3 s is refused, though its calls might have met their deadlines.

**Reopened.** This page said "fixed" on those two runs. Two independent runs of the same benchmark kept 77 and 89%, and were normal after 3.8 and 4.8 s. In that check 0.6.0 kept 78 and 46%, and was normal after 12 s.

**Where the rest goes.** We sampled each thread's processor time in `peak --scale 0.02 --rate 3 --writers 20 --gateways 1 --fault overload`, with all processes on four cores of a busy machine. These are single runs, and the last two columns are of one run with two overloads.

| | As it is | No uncommon traps | A first overload | A second, 22 s later |
|---|---|---|---|---|
| Capacity, thousands a second | 7.6 | 9.6 | 8.4 or more | 10.2 |
| Commits, of that | 87% | 76% | 90% at most | 75% |
| The worst second, in thousands | 3.0 | 3.2 | 2.2 | 5.7 |
| The compilers' cores at the onset, where calm is 0.2 | 1.3 | 1.4 | 1.6 | 0.6 |
| The driver's collector, where calm is under 0.1 | 0.2 to 0.4 | 0.3 to 0.4 | 0.3 to 0.4 | 0.3 to 0.6 |
| Normal after, s | 13.8 | 3.8 | | 3.4 |

The cores were full throughout, so whatever the overload adds is taken from the commits. The queues never ran dry.

1. **A first overload is compiled.** For four to six of its twelve seconds the commits fell to about half, and the last six were near the capacity. The second overload had no such fall. Forbidding traps did not help, [as before](../decisions/host/compiler.md), so it is code that had never been hot. How much of that fall the search for the capacity has already absorbed would explain why runs differ, but we have not shown that.
2. **A call that is cut has lived for a second.** It has been through the loop, and the collector has marked it. At the same rate of commits, the driver's collector and loops took about 0.6 of the four cores more than at the capacity. Refusing at the entrance would save that, but [callers that try again would then stay refused](../decisions/client/cutting-a-growing-queue.md#options), which `OverloadTest` forbids. A smaller queued call is left to try.
3. **The hot share drains last.** In the simulation, where only the stores pay for work, the rate of all commits held through twelve seconds of overload, and all was normal after 3 s. But the header fell from 120 commits a second to 22, and the entries from 1,100 to 360. Ordinary calls may keep 120 ms of queue at the leader, and each handoff waits in it. That is [the storm's open part](the-abort-storm.md).

The first two are processor time in real JVMs, which no test of ours can show. No fix of them was tried.

**Test.** [The tests that had been eased](../changed-tests/the-abort-storm.md#restored) pass as they were. `GrowthTest` draws stalls and bursts that must not be cut.
