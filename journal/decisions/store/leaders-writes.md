# A leader's writes

**Status: partly replaced.** A sole group feeds as [one-log-feeds](one-log-feeds.md) says. The porter was deleted: see [deleting-on-the-servers](deleting-on-the-servers.md). The code is in commit `1817023`.

## The problem

In full `peak` on 6 stores and 10 gateways, each leader's thread was 65-75% busy at 10,000 commits and 350 batches a second. On those machines a write to a socket
costs its thread 25-30 µs, and a machine saturates near 30,000 packets a second. For each batch a leader wrote 10 feeds, 10 parcels of votes, 5 of ballots and 2
appends: about 0.75 ms, against 0.5 ms for applying the batch. The next batch's appends left only after the other 25. A store moved 16,000 packets a second in and 13,000 out.

## What changed

| For each batch, counted from the code | Packets | Written by the leader's thread |
|---|---|---|
| Before | 27 | 27 |
| Votes go by the hub's connection | 17 | 17 |
| A porter writes to gateways | 17 | 7, and one wake-up |

[Placement](../cluster/placement.md) makes the five ballots rarer too.

**Votes go by the hub.** A message for a lane always travels on the connection to that gateway's hub, which passes it on, so a gateway costs one packet however many lanes it has. The
feed goes first. With the votes ahead, the lane would wake sooner, but would find the time not yet closed, ask a quiet group for a batch that it does not need, and be woken
a second time. A denial pays for one more hop between threads, and a stalled hub now holds up verdicts as well as views.

**The porter** is a second thread with sockets of its own. Within a turn it writes first to the gateway that a turn waits at, then to those that have votes, and last to those that only watch. It
is used from six servers up, and then for all of a gateway's traffic. We would have liked to write the awaited gateway's packet from the leader's own thread, or to use the porter only
under load. Either puts one feed on two connections, where a step can overtake the one before it and cause a rewind. A hop between threads costs about 50 µs ([transport](../host/transport.md)), and before, a lone
commit's vote waited behind the feeds of all gateways.

**Half the acknowledgements.** Linux acknowledges every small packet on a connection that the reader does not write to. That describes the mesh, and mostly a console too.
`SparingAcks` turns `TCP_QUICKACK` off while packets keep coming. For 400 messages of 2-8 KB on loopback:

| Sent every | Acknowledgements | With `TCP_QUICKACK` off | Resent |
|---|---|---|---|
| 3 ms | 400 | 201 | 0 |
| 15 ms | 401 | 201 | 0 |

The kernel insists on every second one. Connections that carry both directions would need almost none, but a leader's two directions are now on different threads. Its effect after a
loss was reasoned about and not measured.

**One encoding.** In a profile of a store, 12% of all bytes allocated were copies of the feed, two for each gateway. All hubs now get one array. A lane encodes each spare part once.

## Measured

The first three changes together, on loopback with 16 cores: one run each, **while other work overloaded the machine** (load average 115 to 160). The first six rows are `peak --scale 0.04` on 6 stores and
10 gateways, and the last two `moves --writers 1` on 6 servers.

| | Before | After |
|---|---|---|
| A leader's thread, busy | 31-37% | 24-30% |
| A store's porters, busy | | 12.5% |
| A store's packets a second, out: data, and bare acknowledgements | 8,598 and 3,118 | 8,252 and 3,002 |
| A gateway's, in: data | 3,884 | 3,634 |
| A gateway's, out: bare acknowledgements | 2,038 | 1,808 |
| `status` confirmed, p50 / p99 | 8.9 / 72 ms | 9.2 / 45 ms |
| A lone commit, durable p50 | 1.94 ms | 2.00 ms |
| A lone commit, confirmed p50 | 2.67 ms | 2.82 ms |

The leader's thread has a fifth less to do, and the store as a whole a little more (0.81 cores, then 0.88). **The packets hardly fell here.** At this size a batch holds about one commit, so few
gateways had votes to merge with their feed. Acknowledgements fell far less than in the probe; we did not find out why. A run at `--scale 0.1` without the changes collapsed when the load average reached 190,
so it compares with nothing. The lone commit may be 0.05-0.15 ms slower where porters are used, which is within what this machine varied by.

## What we left

A profile of a store's threads after the first three changes (`peak --scale 0.1`, 6 stores and 10 gateways on loopback) had 34-41% in applying batches, mostly searching the trees, and
25-30% in system calls. Our suspects were not among the 90 costliest methods: the search for attempts that threaten a turn, and the scan for closed times. We left them alone. Checkpoints
made 12% of the garbage, on their own thread.

Every gateway is still sent every batch's feed, even an empty one. Under load hardly any is empty, and when idle the packets harm nobody. Leaving them out needs a record of which hub waits for what.
