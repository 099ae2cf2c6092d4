# Lookups

## The problem

A process got a whole share or nothing. In a trial with 2 million containers, a console that wanted the weights of 3,950 reefers downloaded everything, which took 12 s and 682 MB in Node. A producer that only appended to a queue downloaded its backlog of 74 MB.

## Reads without opening

Three designs were weighed. Only the last was built, so there are no figures for the others.

| Design | For | Against |
|---|---|---|
| The gateway copies the share, and the process gets none of its frames | The hub has the last seconds of versions, so a read at the snapshot is seldom stale. Moves, doubts and deletions work as they do | Following references into 380 shares copies the port to each gateway, which undoes their affinity. The first read takes a whole copy. The process's view waits for one more group |
| Stores keep old versions | No read is stale | Every commit pays, also where nobody fetches |
| **The leader answers from the present, with the times at which that holds** | One round trip, nothing is kept, and a commit pays nothing | A transaction loses if the object was written after its snapshot |

A stale read is treated as a lost attempt, so it gets a turn and cannot starve. That needed nothing new, once a gateway let turns and attempts name shares that the session does not hold.

`fetch` does not use the view at all. A process without shares learns the time only four times a second, so a busy range would always be newer than its view. The block takes its time from its first answer instead. If a later answer does not hold then, all reads are sent again together, and one leader answers them from one state.

Two traps:

- **No view waits for the group of a remote share,** so a blind write's snapshot can lie beyond that group's time, and is denied as impossible. Raising the group's time from the attempt would have put a client's number on the leader's path. The client asks about the share and runs again instead. The same step deals with a move and a deletion.
- **A blind put looks at the local copy** to keep fields that its writer does not know. With no copy it finds nothing, the leader denies it, and the rerun would be just as blind. So a rerun fetches the keys on which it has lost.
