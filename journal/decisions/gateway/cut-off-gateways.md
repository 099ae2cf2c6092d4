# A gateway that is cut off must not blame a group

**Status: partly replaced.** The rule holds, but its timers became the one timeline of [silence](../cluster/silence.md).

**The problem.** In an audit with a hot key, one server of three was cut from the others while its clients still reached it. Between 2.1 and 2.3 s later, 5 calls
were refused with ten seconds of their deadlines left, though a majority was working and so were two gateways.

A gateway had two separate rules: a group that is silent for 2 s is given up, and when all are silent for 1.5 s the processes are sent elsewhere. The second comes
first only if all groups fall silent within half a second. They need not. Any vote counted as an answer, and a leader on the same server goes on saying no to stale
reads of a hot key until it steps down, as that takes no majority. We found this by reading, and reproduced both halves in `CutOffGatewayTest`.

**What we did.**

- A no does not count as an answer from the group. Without this, the processes would also notice the cut later than the 2 s that they are promised.
- While no group has answered for 400 ms, none is newly given up. Either one answers, which shows that the gateway is not cut off, or the processes are sent
  elsewhere, and send again what was waiting.

Afterwards the same audit, with 15 cuts on a busy machine, failed none of the 79,592 transactions that this promise covered.

**What we did not do.** The process could treat every such refusal as a reason to try another gateway at once. But when a group really has no majority, all
processes that use it would then move together, which is the herd that `Hops` is there to prevent, and the clear error would come later.

## Some leaders but not others

That left a gateway whose path to one leader is broken. It cannot tell that from a group without a majority, so it refused those shares from the second second on, until
its processes moved, 2 to 4 s later. Three ways out were weighed, and the last was built.

| Option | Why not |
|---|---|
| Gateways tell each other which groups they reach, and send processes to a better one | A process may know, or be able to reach, only this gateway, as browsers often do. And two leaders with a broken path between them would still swap votes only by repeats and detours |
| The process asks other gateways when a share is reported unavailable | Every process would ask at once when a group is really down, and each client language would need the logic |
| **Servers go round the broken path** | Built: `Bypasses` |

Each heartbeat, five a second, says which members its sender has not heard for four beats, and which say that of it. A server that misses another, or is missed by it, hands that one's
parcels to a third that is in touch with both. The receiver sees the original sender. Nothing else changed: messages between servers could already be lost, doubled and overtaken, and
a group that nobody reaches is refused after 2 s as before.

- **Two lists, not one.** With a single list of broken paths, two servers would each keep the other on it for ever, because the other does.
- **Raft goes direct.** A leader needs only a majority, and a replica's return has timings that we did not want to disturb.
- **The third server's control loop does the copying.** It is idle otherwise, and its queue is bounded like any mailbox's.

`PartialCutTest` cuts the only gateway from a leader, and two leaders from each other, both ways and each way. One seed in ten ends with such a cut, during which every commit must succeed.
In the one seed that we traced, a one-way cut held new commits up for 1.3 s, and the one that was under way for 2.2 s. That seed also showed a mistake in the first version of the test: it sent a fifth commit
into a session whose limit had been drawn as four, and took the refusal for a failure. It now waits while the session is full, and is otherwise the same. `CutOffTest` makes the cut between real processes.

**What remains.** If the servers split in two, and each side has the majority of some group, no server connects them. Each side takes the other's groups for down.
