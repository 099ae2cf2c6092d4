# Leases

**Status: current.**

A lease built by hand needed a commit for each heartbeat, which is 1,500 a second for 3,000 consoles.

| Option | Why not, or why |
|---|---|
| Tie an entry to a session | Sessions end whenever a gateway dies or evens out its load |
| Keep leases in the log's own state, as a new kind of record | Checkpoints, moves, merges, backups and recovery would each need to carry them, and fencing would be a new rule of validation |
| Let contenders ask the leader how long the holder has been silent, and take over themselves | It needs no commit by a server, but a page that may only read would show dead viewers for ever |
| An ordinary note beside the entry, and the holder's silence in the servers' memory | **Chosen.** Fencing is an ordinary read, so no answer rests on a clock or on the new code |

The note is a second object, so that the entry can be of any type and in any map.

The leader reads a share when a holder first speaks of it or when it arrives, and searches all shares every 10 s for holders that never spoke.

## Whose entry it is

In 0.4.0 nothing tied the entry to its note, so [the end of a lease deleted another's value](../../bugs/the-end-of-a-lease-deletes-anothers-value.md), and [another's value revived a lease](../../bugs/a-put-revives-a-broken-lease.md).

| Option | Why not, or why |
|---|---|
| A digest of the value in the note | An equal value revives the lease, and a leader of 0.4.0 ignores a note with a third field |
| Compare the times at which entry and note were written | Clients have no such times, so it fences nobody. A holder of 0.4.0 changes its value without writing the note |
| Refuse the other write | It needs a new denial in three clients, and takes an operator's way to break a lease |
| The leader adds the note's delete to any other writer's attempt | **Chosen.** It is one rule for all clients and releases, it changes no format, and fencing stays an ordinary read |

The holder's own attempt is known by a guard on the note's token. A read of the note, which is all that clients of 0.4.0 make, [proves nothing](../../bugs/a-write-after-a-look-at-the-note-is-deleted-with-the-lease.md).

## Who counts silence

In 0.4.0 a gateway passed each word to one leader, unconfirmed, and that leader kept a timer. Each lost word and each change of leader was a bug, in one direction or the other.

| Option | Why not, or why |
|---|---|
| Commit the silence so far | A new leader cannot tell a dead holder from one whose next word is hours away, so live leases would take commits |
| Send each word to all stores, each with its own timer | A store that was cut off blames live holders, and restarts in turn reset all timers |
| The leader counts, and compares with all servers once a second and before it ends a lease | **Chosen.** A word needs no route, as the gateway is asked for it. The answers show whether any gateway could have heard one |

What a server knows of a holder is the cluster time of its last word, the silence that leaders have counted since, and whether it has closed. The later word wins, and for the same word the longer silence. So messages may be lost, repeated or late, and a server that has forgotten only makes a lease last longer.

A holder whose only gateway is down or cut off from the leader, while another gateway serves, cannot be told from a dead one. It loses its lease.

A holder closes a lease by a message and not by a transaction, so that closing a connection need not wait. While the connection lasts, it fetches the note a second later, and repeats the message until the note has gone. That needed no new message.

## Tests

The simulation has stories for leases, and a third of its random seeds [use them](../verify/one-log-traps.md#leases). `LeasesUnderFaultsTest` draws faults of servers alone, so it can demand both that running holders keep their leases and that dead and closed ones lose them in time.
