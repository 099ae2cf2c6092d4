# A gateway that is cut off must not blame a group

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

**What remains.** A gateway that reaches some leaders and not others, for more than 2 s, cannot tell that from a group without a majority. Its processes are
refused those shares until they move, which they first do after 2 to 4 s more.
