# The directory's chronicle

**Status: current.**

A restored moment needs the indexes and the empty shares of that moment, and the history of commits has neither. Three designs were weighed.

**Refusing every moment between two lists that differ** needs no server. But a cluster that creates a share for each ship's call would have many moments refused, and every moment of an absence.

**Records in the history** would need a group to log what the directory decides, and every reader of the feed to know them.

**A chronicle in the directory** was built. From version 9 the leader logs each command with its cluster time and time of day. The state keeps the last 4,096 creations and deletions of shares and indexes. It lies beside the remembered orders, so it is in no server's copy of the directory, and costs heartbeats nothing. Reading it is a logged command too, so all later events get later times.

The backup logs each new part beside an increment. It waits half a second for that at most, since commits go on while the directory is down. The lists remain the source of what exists, and the chronicle only corrects them. Where it has a hole, or a folder has none, the first design applies. Without any chronicle, an index or an unwritten share that came and went within one absence leaves no trace, and that moment is restored without it.

An event is dated when it is proposed, which is within the call that ordered it. A deletion is dated by its beginning. Servers' cluster clocks agree only roughly, so an event and a commit that are milliseconds apart may change places. A share that has a commit by the moment is always there.
