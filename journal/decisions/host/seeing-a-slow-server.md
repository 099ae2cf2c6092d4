# Seeing a server that answers but does not keep up

**Status: current.**

An outside check hung one server's fsync. After 20 s its `/ready` still answered 200, and `hawser status` exited with 0 while a replica was 6,000 entries behind. Four half-sent
requests also stalled `/health` for 10 s. A rolling restart trusts all three, and would have taken a second server down.

## A disk that hangs

The control loop keeps one empty task on its way through each disk loop, and counts the ticks that it waits. We chose that over timing each fsync, because it also sees a
write or a rename that hangs, and works on a server with no load. The limit is the 5 s that `/health` already had.

## Far behind, in time and not in entries

No count of entries suits both a quiet group and a busy one, where many are committed while `status` asks the servers. So each replica remembers what it knew to be committed
5 s ago, and `status` compares every voter with the *leader's* figure. A replica's own figure is not enough: one that gets no entries does not hear what is committed either. For the
same reason `/ready` can miss a replica that is behind because of its network, while `status` cannot. Learners are left out, as they are behind by design.

## The monitor

The JDK's HTTP server reads a request on a worker thread, so more threads would only have raised the number of sockets that it takes. The monitor now runs on a Netty loop of its own.
Its limit on connections closes the oldest, since refusing the newest would have let idle sockets lock probes out again.

## Tried on real servers

Three servers took about 200 commits a second, and a preloaded library made one's `fdatasync` hang. Its `/ready` turned to 503 after 5 s, and `status` exited with 3 and named both the disk and the
groups. Once the disk answered again, `status` said that all was well.

Prometheus 2.42 scraped that run, with the alerts' waiting times cut to seconds. No alert fired before the fault. During it `HawserDiskHangs`, `HawserReplicaFarBehind` and `HawserServerNotReady` did, for that
server alone. The other 14 rules were evaluated without error, but never made to fire. (The rule and the panel on data in the heap were written after that run.) Every query of the dashboard returned data. The dashboard has not been opened in Grafana.
