# Two servers with one id

**Status: current.**

A copied data folder, a copied configuration or a stand-in whose original comes back all give two running servers one id. Replication counts by id, so the two could vote for
different leaders. The rule for [rejoining](../replication/rejoining.md) makes any one restart safe, but assumes that the earlier process is gone. Nothing checked that.

The difficulty is that a twin's first message looks just like a restart's, and restarts must stay fast and must never be taken for twins: the server would exit, and systemd leave it off.

| Option | Why not |
|---|---|
| A mark in the data folder | It is copied with the folder, and an empty folder must be allowed to take an id. |
| Refuse a known id from a new address | A copied configuration advertises the original's address, and addresses may change. |
| Register each run in the directory | Group 0 could not elect a leader until its voters were registered. |
| Refuse the newcomer while the earlier run is still heard | Bytes of a dead process can arrive late, after a partition. That is good enough to make a newcomer wait, but not to end it. |
| Remember replaced runs, and end them | A late answer from a dead run could replace a living one. |
| **Ask who is at the known address** | Chosen. Only this one was built. |

The question is asked after the newcomer's greeting. If another run answers, and the newcomer then hears the refusal, both were alive at once. No clock or delay can fake that.
If nobody answers within 2 s the newcomer takes over, and the earlier run's connections are closed at their next message. Should it have been only paused, it greets again and is the twin.

A restart costs each peer one more connection, and 2 s at most if the old address swallows packets. The commit path reads one more volatile field for each message.

**What remains.** Each peer decides alone. Twins on two sides of a partition are noticed only when some server hears both, and a cluster of one server notices nothing. Two peers can
also each prefer another twin, which ends both. That costs a server, but no data, since [the groups' logs count only one run of a server](../../bugs/a-replaced-run-wakes-and-counts.md). The mesh of the simulation has no twins, so its part is tested on real sockets only (`NettyMeshTest`, `TwinServerTest`, and the drill).
