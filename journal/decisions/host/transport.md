# Carrying messages

**Status: current.**

A commit crosses the network about six times, and on our machines a small packet costs tens of microseconds of CPU. So the
transport's job is to add no thread handoffs and to share system calls. The figures in the first two sections come from
[MeshProbe.java](transport/MeshProbe.java), on loopback in a 32-core VM with JDK 25, while other work kept about ten cores busy.

## Which thread serves a socket

The usual design gives a server one connection to each peer, on a network thread, which hands messages to the threads that
own the state. The other is a connection from each sending loop to each receiving loop. The mesh can do both, as a loop that it
does not know is served the first way. Two endpoints bounced 200-byte messages; each range is two runs.

| | In flight | Round trip p50 | Round trips a second | CPU a message |
|---|---|---|---|---|
| network thread | 1 | 314–324 µs | 2,900–3,100 | 126–136 µs |
| loop to loop | 1 | 104–107 µs | 9,200–11,200 | 41–46 µs |
| loop to loop, TLS | 1 | 125–135 µs | 7,000–7,800 | 57–63 µs |
| network thread | 64 | 284–299 µs | 206,000–219,000 | 2.3–2.4 µs |
| loop to loop | 64 | 126–161 µs | 378,000–497,000 | 0.9–1.2 µs |
| loop to loop, TLS | 64 | 154–176 µs | 327,000–406,000 | 1.2–1.4 µs |

Waking a thread costs as much as the socket does, so we chose loop to loop. The table also shows what one flush for each turn of
the loop is worth: 64 messages cost little more than one. The price is connections (a server of four had about 200 files open) and
smaller batches when a sender's messages go to many loops. A connection for each mailbox would be simpler, but would number in the thousands
with hundreds of groups; we did not build it.

A sender does not know which loop owns a mailbox, as servers may have different numbers of threads. It starts with the first
loop, and is redirected. In a run of `peak`, about 100 of each server's 300,000 messages took that detour.

Clients need no such move: a connection is given to a lane before its first byte is read, and only servers are moved afterwards.

## A loop that takes turns

Protocol code yields by posting its next slice of work. We had assumed that Netty would look at its sockets and timers between
slices. It does not, for up to a second. How late a 200 µs timer fires:

| | Idle, p50 | Behind 200 µs slices of work |
|---|---|---|
| Netty's loop, epoll | 96 µs | 1,000,096 µs |
| `PromptEventLoop`, epoll | 98 µs | 1,730 µs |
| `PromptEventLoop`, NIO | 916 µs | 1,872 µs |

The last column is one sample each. Netty's quantum can be shortened, but it reads the clock only every 64 tasks, so we replaced that one
method. NIO's timers round up to a millisecond, which is why epoll is used wherever it loads.

## Dead connections

After a silent partition TCP backs off exponentially, so a healed network can stay unused for about as long as it was broken.
`TCP_USER_TIMEOUT` would end such a connection, but only on Linux and not through a proxy. Heartbeats on every connection would
cost hundreds of idle packets a second. Instead a receiver answers whenever bytes have arrived, at most ten times a second, and a sender
that hears nothing for a second connects again. An idle connection is silent, and closes after a minute.

The first version gave a new connection the same one second for its greeting. Under an overload in which store loops stalled
(`peak --scale 0.1`, load average over 60), each server gave up on 470 to 810 connections in one run, and a loop that was slow became one that
could not be reached at all. A socket that connects proves that the network works, so the greeting now has five seconds. The overload had
another cause, mended at the same time, so we have no figure for this change alone. An established connection to a loop that stalls for a
second is still dropped, with whatever was queued for it.

## What TLS costs

TLS uses the JDK's own provider, so there is no native library to ship. Between servers it adds about 25 µs to a round trip and
a quarter to a third to the CPU for each message, as the first table shows. Handshakes and tokens are checked off the loops.

For the whole system we have only one pair of small runs, `hawser bench peak --scale 0.03` with and without `--secure`, on a machine
that other work had overloaded (load average 75 to 98 on 32 cores). Its latencies say little.

| | Commits a second | Servers' cores | Clients' cores | Confirmed p50 | p99 |
|---|---|---|---|---|---|
| plain | 1,983 | 3.33 | 2.08 | 26 ms | 133 ms |
| TLS and tokens | 1,984 | 3.94 | 2.20 | 28 ms | 158 ms |

So the servers used 18% more CPU. In an earlier pair at `--scale 0.05` the secured run was the faster one, as the machine happened to
be quieter. At `--scale 0.1` neither kind of run kept up on that machine.
