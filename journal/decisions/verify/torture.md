# Torture: faults against real processes

**Status: current.**

[The manual](../../../docs/verification.md#torture) says what it does. Every figure here is from a shared 32-core machine at a load average of 45 to 120.

## Decisions

**Rounds, not one long storm.** "Resolved within 5 s of the majorities being back" can be measured only after a healing, so a run heals
every few seconds and measures it each time, with the load still on. The clock starts when `status` shows a majority of caught-up replicas in
every group. The time until then, mostly JVMs starting and the asking process reconnecting, is reported and held only to `--patience`.
Waiting for all replicas between rounds is also what makes the next wiped disk fair.

**Proxies that hold bytes.** A cut that closes sockets tells both ends at once, which a real one never does. A shut valve passes nothing, not
even the close, and delivers late on healing. On TCP a one-way cut soon becomes a two-way one, since acknowledgements stop. So *mute* and
*deafen* cut only one server's own connections, which does give a lasting one-way loss of messages.

**A wiretap, not hooks.** To kill a leader at a step of a commit, a proxy decodes parcels with the servers' own decoders and drops the messages
that would take the commit further. Leaders on one server talk without the network, so the victim is the group that has a server to itself.

**Ballast.** Lists alone write too little for a log to reach its 32 MB checkpoint, so a wiped replica would only ever replay a log. From seed 5
on, one transaction in 30 carries up to 1.2 MB.

## Runs

Five clients, each starting up to 100 transactions a second. No run had an anomaly or an unresolved transaction.

| Seed | Replicas / servers | Length | Faults | Transactions | Committed | Unknown | Slowest: healed to majorities | Slowest: majorities to resolved |
|---|---|---|---|---|---|---|---|---|
| 1 | 3 / 3 | 40 s | 11 | 11,066 | 6,209 | 91 | 5.0 s | 0.2 s |
| 2 | 3 / 3 | 3 min | 64 | 54,706 | 31,374 | 387 | 5.4 s | 0.7 s |
| 3 | 5 / 5 | 3 min | 51 | 49,496 | 30,292 | 222 | 7.2 s | 0.2 s |
| 4 | 3 / 5 | 3 min | 53 | 49,140 | 26,327 | 341 | 4.7 s | 0.6 s |
| 5 | 3 / 3 | 4 min | 84 | 71,284 | 39,115 | 580 | 5.1 s | 0.3 s |
| 6 | 5 / 5 | 4 min | 59 | 68,685 | 41,246 | 310 | 7.2 s | 0.2 s |
| 7 | 3 / 5 | 4 min | 82 | 65,451 | 38,581 | 443 | 4.9 s | 0.2 s |
| 8 | 5 / 5 | 4 min | 58 | 60,080 | 34,615 | 407 | 8.3 s | 0.4 s |
| 9 | 3 / 3 | 2.5 min | 43 | 41,464 | 24,040 | 275 | 5.0 s | 0.1 s |
| 10 | 5 / 5 | 2.5 min | 41 | 43,092 | 29,190 | 147 | 4.2 s | 0.2 s |

The workload is contended on purpose: 36 lists take most of it. In a run with one killed server, 14% of writers aborted, three quarters of them
at the 300 ms deadline that a third of all transactions are given.

## Can it fail?

We planted one bug: a new leader counts a no against each prepared attempt that it inherits. A 90 s run (seed 21) found 460 anomalies, among them
lost commits, torn views and a cycle. Of the six steps at which `LeaderKilledTest` kills a leader, it failed at *replicated but no vote sent*.
At the later steps the commit is already decided elsewhere, and that overrides the planted no.

## What it found

**A bulk load killed the gateway.** `SlowSubscriberTest` writes 400 MB past servers with 256 MB heaps, and the gateway ran out of memory. The
subscriber was not to blame. A tail was cut only after 3 s or at 96 MB, for each share, with no limit on their sum. Now the tails that are over
their usual size share one budget, taken from the heap's size.

The first budget, a twelfth of the heap, was a wrong guess. The test passed five times, and once hung after its gateway dropped the connection. We
did not keep that gateway's log, but a run with GC logging showed how near the edge it was. A tail costs several times its size: spare room, the copy
made when it grows, a packet for each large entry (kept even after the entry was folded), and all of that again in a stalled session's window.

| Budget | Packets of folded entries | Highest heap after a collection | Full collections |
|---|---|---|---|
| 1/12 of the heap | kept until the tail moves | 203 MB | 72 |
| 1/32 | released | 153 MB | 0 |

The price: a commit that is larger than its share's part of the budget may reach watchers as a catch-up, still whole, and not as a named commit.

## The tests' time

All 45 passed on two cores of that busy machine in 6 min 45 s. The kills in mid-commit, then one class, are the longest, at 155 to 190 s for 24 cases, most of which
start a server again.
