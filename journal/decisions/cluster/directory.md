# The directory and placement

**Status: partly replaced.** Shares now move ([moving-shares](moving-shares.md)), and `force-rejoin` gave way to [offline-recovery](../host/offline-recovery.md).

## The problem

Something has to say which servers exist, where each group is, and which group has each share. It must stay off the commit path, survive old and
empty disks, and keep working for what it already knows while it has no majority.

## What was chosen, and against what

The alternatives in this section were weighed by argument. None was built.

**A Raft group of its own, with a copy on every server.** Hashing names to groups needs no directory, but adding a group would move shares, and a hot
pair could not be kept apart by creating them in turn. An ordinary share as the directory would need the directory in order to be opened. An outside
service such as etcd is a second system to run. With a saved copy, a lone server can start its replicas, and open known shares, with nobody else up.

**Copies spread with the heartbeats, from any peer.** Every version has been committed, so the higher is always the better, and the leader is not
needed to pass it on. Shares only ever get added, so an update is the layout and the shares after the asker's last. The highest fenced birth changes
with every resolve, so it is in group 0's state and not in the versions.

**A cluster is made by writing version 1 to one disk.** Inferring a new cluster from empty disks would turn the loss of all disks into silently empty
shares. With one replica that is the loss of one disk. For the same reason the directory notes each group's first leader.

**A dead server keeps its replicas until an operator removes it.** A timeout would need no operator, but one that is short copies every group at each
reboot, and one that is long hardly helps. With three servers there is nowhere to go anyway.

**Discarding is a handshake.** The obvious rule is "discard what my copy does not give me". An old copy then destroys a live replica. So a server first
reads the directory through group 0's log, and it cannot be given that group again until it has said that it has discarded. The voters, too, change
only on a fresh read, or a leader with an old copy would undo a finished move.

**A fence waits for the birth to be plausible.** A new group refuses ids up to the highest birth fenced before it, so one birth from the far future would
close every later group for good. A birth that leads the server's own clock is given five seconds, because a server that has just started may
not have heard the time, and is then refused.

## What was wrong

- *Evening out leaders one group at a time.* With six groups on six servers it stopped with one server leading two and another none, as the two had no
  group in common. The planner now searches for a chain of groups.
- *"The disk has failed" came only from the write-ahead log.* A new server with a full disk could not save the directory, so started no replica, so never
  wrote to its log, and the status called it healthy. A failed save now counts, and no replica is sent to such a server.
- *A birth was allowed to lead the clock by a second.* The simulation showed that a forged resolve then shut honest ids out of new groups.
- *A gateway that reached no leader welcomed nobody*, so `status` and `force-rejoin` were out of reach exactly when they were needed. Hence the operator's
  hello. Its first version also let a server that had not found its cluster take the session, and `status --wait` failed on a starting cluster.
- *Clients learned the gateways only when they connected.* In the first drill below, servers 1 and 3 were replaced, and then 2 was restarted. The clients on 2 knew
  of no other gateway: 4,273 commits were refused, and a view stood still for 5.5 s. Gateways now send the list again when it changes.

## Evidence

`ChurnTest` adds, drains, removes, crashes and cuts off servers at random, over a lossy network, in simulation. 400 seeds passed. Three faults were planted, and
each failed its test: discarding on the saved copy, always letting a group start from empty disks, and not adopting a newer copy after a forced start.

The drill ran real processes under `bench peak --scale 0.03`, about 2,000 commits a second on 141,026 objects, with one 32-core machine for everything. Other work kept
its load average at 30 to 38 in the first run and 74 to 87 in the second. The times are of whole commands, each of which starts a JVM.

| | First run | Second run |
|---|---|---|
| Stopping a server in good order | 1.2 to 1.4 s | 1.3 to 2.0 s |
| From its start until it is ready | 4.0 to 4.3 s | 9.6 to 11.6 s |
| Removing a killed server (7 replicas rebuilt) | 5.8 s | 8.6 s |
| Removing a running one | 8.2 s | 8.9 s |
| Going from 6 groups to 8 | 2.4 s | 2.8 s |
| From an emptied disk until ready | 5.4 s | 6.2 s |
| Transactions that failed; violations | 4,273 (see above); 0 | 0; 0 |

The second run's load ended before its last steps did. A third run covered those, and a change of address, at a load average of up to 165. It had no violation, but
the cluster fell behind, and 18,189 transactions failed.

At the limit of 100,000 shares, with a load average of 87: creating and opening about 97,000 of them took 4.8 s, a list took 43 ms, and the directory's file was 2.0 MB.

## Known gaps

- After group 0 has been forced, a server that was away may hold a higher version from before. Nothing told the two histories apart, which [has changed since](../../bugs/two-histories-of-the-directory-mix.md).
- Two running servers with one id are not noticed.
- Placement counts replicas and leaders, not their load, and shares never move. Both [have changed since](../host/balancing.md).
