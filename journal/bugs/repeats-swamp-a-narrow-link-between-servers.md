# Repeats swamp a narrow link between servers

Reports: none. Harm: hang. State: fixed.

**Found by** a tester of the core.

**How it showed.** A server with an empty disk behind 8 Mbit/s had not fetched a checkpoint of 20 MB after 100 s and 93 MB. Six of 10 MB failed at 40 Mbit/s. A new gateway never got a directory of 21 MB.

**Cause.** A piece that had not come after 450 ms was asked for again, and each repeat was sent in full, ahead of the next piece. After 9 s without one, the fetch began anew. The directory was sent again every 300 ms,
by any server that had it. Commands to the directory and the chunks of a share's copy were repeated in the same way.

**Fix.** The receiver returns a receipt for each message of 32 KB or more, so the mesh knows whether one is still on its way (`Mesh.isCarrying`). Until then the sender does not repeat it. A fetch goes on for as long as its
checkpoint is offered. A server that is sending a large directory says so (`DirectoryComing`), and no other is asked meanwhile.

**Cost.** The protocol between servers has two more messages. If a chunk, a command or a commit's part is lost while other large messages keep flowing to the same mailbox, its repeat waits up to 50 ms for each KB.

**Test.** `NarrowServerLinkTest`, all of whose cases failed before, and `NettyMeshTest`. The simulation now has narrow links between servers. With real servers, the first case takes 24 s and 20 MB, and the second 16 s and 60 MB.

**Review.** A tester repeated the second case on real servers, and it took 22 s and 61 MB. Three runs, two with TLS, had large commits on links of 30 or 100 Mbit/s amid kills, pauses, cuts, empty disks and the loss of single connections.
They lost nothing and gave no wrong answer, and every replica caught up. The directory's part was only read. A path that goes by way of a third server was not covered: at 8 Mbit/s a commit of 2 MB there made its gateway send over 30 MB and ended unknown, as before the fix.
That has [a page of its own](repeats-swamp-a-relayed-path.md).
