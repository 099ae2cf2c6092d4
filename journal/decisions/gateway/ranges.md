# Ranges of a share

**Status: current.**

## The problem

A page that shows one row had to hold its whole share. With 550,000 objects that is 32 MB on the link, and 1.5 s and 200 MB in Node. [Fetches](../store/lookups.md) avoid that, but are not live.

## Who keeps to the range

Only the last design was built, so the others have no figures.

| Design | For | Against |
|---|---|---|
| The hello names the ranges, and the gateway keeps to them | Not one byte too many | A hello may never change, and has only 16 KB. A shortcut that was started for other ranges would lose changes without a sign |
| Such shares are left out of the hello, and reopened after it | The hello stays | A move between gateways has a break again, and shortcuts still need the ranges |
| **The client drops what it does not want, and `Narrow` only lets the gateway save the bytes** | Hellos, moves, shortcuts and excerpts need no change. It works with gateways of the last release | Both clients need a filter. A session's first round trip, shortcuts and excerpts carry whole entries |

So the one rule is that a gateway is never told less than a copy has. The leader is not involved at all.

A second `open` with other ranges could have been refused, but two React components on one share are the usual case. It asks for a new copy with the ranges of all open handles. Sending only the new keys would need a view for each range. As it is, both the old and the new ranges are downloaded, and a replacement that breaks off starts again from nothing.

Writes outside the ranges throw, like reads. A blind put of a record is denied if the object has unknown fields, and its rerun would be just as blind.

## Traps

- A resume point names a share, and not its ranges. What was kept for other ranges is dropped, at the price of one new session.
- `SetAside` must not cross the answer to a request for other ranges, or the client would take a share for current that gets no frames.
- A key that leaves the ranges looks deleted in the difference of two copies. Watchers' changes leave it out.
- Doubts name keys outside the ranges. A key that came into a range while in doubt then seemed unchanged, and no watcher heard of it. The simulation found that in 4 of 100 seeds with such readers.

To see that the simulation guards the one rule, a client was made to narrow to its new ranges before their copy had come. Only 1 of 40 seeds failed, so a change here needs some hundreds.

## The wrong type of key

Keys of each type are stored apart, so a remote map that was read with the wrong type looked empty. The client could have asked again after a miss. But that adds a round trip to honest misses, and in TypeScript another run of the body. An extract without objects now carries one sample key instead. Blind writes stay unchecked, since only the leader's thread could check them.

Ranges avoid the same mistake by including everything else of their collection's name, which is usually nothing.

## Times

By [Trial.java](ranges/Trial.java), on 550,000 objects. One server, the clients and a counting proxy shared four cores at the lowest priority, on a machine with a load of 50 to 100, so the times are rough. Java has six rounds in turn, which got quicker as it warmed up, and Node three.

| Objects opened | Bytes | Java, ms | Node, ms | Node's heap |
|---|---|---|---|---|
| 550,000 | 32,130 KB | 197 to 732 | 1,454 to 1,598 | 201 MB |
| 50,000 | 2,925 KB | 53 to 194 | 168 to 193 | 25 MB |
| 1,000 | 58 KB | 35 to 72 | 29 to 43 | 8 MB |

At first the gateway folded the share's whole tail before it skipped to the range, and 1,000 objects took Java 27 to 319 ms. It still reads the tail, which was long after the load. A gateway that lacks the share first copies all of it.

Ten processes then watched 40,000 commits all over the share, four times each way in turn. The first round includes the server's warming up.

| They have open | Bytes to all ten | The server's processor time, ms |
|---|---|---|
| Everything | 30,600 KB | 4,460; 1,090; 1,020; 850 |
| 1,000 objects | 64 to 79 KB | 1,290; 1,280; 960; 800 |

So filtering costs a gateway about what sending did. Ranges save the link and the client, and do not let a gateway serve more watchers of a busy share. For that, sessions would have to share an index of the tail.
