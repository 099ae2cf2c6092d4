# Frames: how a gateway feeds thousands of views

**Status: partly replaced.** The packets that sessions shared gave way to the window of [slow-links](slow-links.md). The rest holds.

## The problem

At the reference peak a gateway has about 525 sessions, sees every commit of the cluster (about 78,000 log entries a second), and owes
its sessions some 700,000 deliveries a second. A small packet costs tens of microseconds, so a packet for each delivery is out of reach.
A writer, though, waits for its own commit to show in its view, and a hot object commits once per handoff, so these two cannot wait for a timer.
And a paused process must cost a bounded amount.

## What was built

**No queue for each session.** A session remembers one number, its view. The hub keeps each share's recent entries once, as the leader encoded
them, and a frame is a search and a copy for each share that has changed. The obvious design pushes each entry to each subscriber's
queue. It was not built: it does work for every delivery, and it needs a second mechanism for the day that a queue is full. Here a process that is 5 ms behind
and one that is a minute behind take the same path, and differ only in whether the tail, the net change or a fresh copy serves them.

**Watchers on a beat, writers on an alarm.** A lane that waits for a closed time sets one alarm per group. The hub wakes only those lanes,
and a lane only those sessions. The verdict, the frame and the grant of one loop turn leave in one packet.

**One `Want` for many.** A lane asks a quiet group to close the *present*, not the time that it needs. It costs the leader the same batch and covers the next commits too.

## What it costs

Measured with the real gateway on one thread and virtual time, between scripted leaders and links that discard what they get. So this is
the gateway's own work, **without system calls**. There were 6 groups, each feeding every 2 ms, and 400 shares of 12,500 objects. Each row is one run of 15 virtual
seconds after 20 of warm-up, timed by the wall clock with collector pauses included, on a machine with a load of about 60 on 32 cores. Take the cores as rough; the counts are exact.

| Sessions | Entries/s | Own commits/s | Beat | Packets/s | Lane, cores | Hub, cores | Tails |
|---|---|---|---|---|---|---|---|
| 525 with 5 shares | 78,000 | 10,000 | 5 ms | 116,407 | 0.14 | 0.23 | 85 MB |
| 525 with 5 shares | 78,000 | 10,000 | 20 ms | 40,865 | 0.15 | 0.30 | 85 MB |
| 525 with 5 shares | 78,000 | 10,000 | 50 ms | 25,598 | 0.15 | 0.28 | 85 MB |
| 1 with 400 shares | 192,000 | 150,000 | 20 ms | 1,000 | 0.43 | 0.61 | 209 MB |

- Making frames is cheap, and the beat made no difference to it that these runs could show. What the beat buys is packets. From 5 to 20 ms saves 75,000 a second;
  from 20 to 50 ms saves 15,000 more and adds up to 30 ms to every watcher. So the default is 20 ms.
- The lanes sent about 2,900 `Want`s a second for 10,000 commits, and 3,000 for 150,000.
- The surprise was that the hub costs more than the lane. The hottest method is the search in the bases' trees, while old entries are folded in. That work is the same on
  every gateway that holds the share, so it does not shrink as gateways are added. It runs in slices of 128 changes, so that a feed never waits long behind it.
- With five million objects in the bases, the default collector, on three threads, paused for 113 to 126 ms on average. A gateway needs a concurrent one.

On the whole system, with `peak --scale 0.1` on 16 cores, one run of 12 s each while the other 16 cores were busy:

| Beat | Confirmed p99, not hot | Worst visible p99 | Servers' cores | Drivers' cores |
|---|---|---|---|---|
| 5 ms | 154 ms | 154 ms | 7.2 | 3.8 |
| 10 ms | 14 ms | 22 ms | 7.7 | 3.3 |
| 20 ms | 13 ms | 30 ms | 7.2 | 3.1 |
| 50 ms | 16 ms | 61 ms | 7.4 | 3.0 |

From 10 ms up, a commit is seen about one beat late, and a longer beat saves next to nothing. The run at 5 ms may have been disturbed, and was not repeated. 20 ms stays, as the saving grows with the sessions.

Not tried: folding on a thread of its own, and sending `Want` together with the attempt rather than after its verdict.

## Traps

All of these came from reasoning, before any run showed them. Each has a test.

- **A tail that is cut by size can starve a view.** No view may lie below a base, and a view is held back by the *other* groups. A busy share whose
  2 MB last less than that lag would never get a frame. So nothing younger than 3 s is folded for size, up to a hard limit of 96 MB.
- **A share of a slow group never catches up** with a view that keeps moving. When an open has lacked nothing but time for 100 ms, the view waits for it, for at most half a second in every two.
- **A joining share must be as fresh as the age already given.** It is not enough that it holds what was confirmed before the open: frames may have named later probes meanwhile.
- **A healthy group can look dead.** Its latest time waits up to 2 s for attempts shared with a dead partner. Judged by those answers alone, every gateway would take
  itself for cut off and dismiss its sessions. Hence `Reached`.
- **A paused gateway must not blame others.** Silence is counted in ticks, not read off the clock.
- **A large commit was copied for each watcher** in the first version, since an entry cannot be cut into parts: 32 MB times 525. An entry above 128 KB is now encoded
  into a packet once, and all links hold the same array.

## Overload

Fixed limits alone bound memory but not delay, since the right number depends on the cluster's capacity. So while most of a group's votes take over 400 ms, a lane gives
it only as many attempts at once as it answered in the last half second. Repeats wait for three times the recent voting time, or each queued attempt would be sent twice.
In a scripted test at twice a group's capacity, its queue settles below 0.6 s of work, it is never idle, and nothing is repeated.

## Can the tests fail?

Fourteen bugs were planted one at a time: applying entries that a copy already holds, publishing a base before the closed time passes it, keeping a window after
the feed restarts, ignoring a gap, a net change from beyond the remembered deletes, and the like. The tests caught twelve, and two of those only through the random test that compares every frame with
the state at its view. Both survivors were conditions on a joining share. They now have tests, which catch them.

The random test also failed at first for a reason that was no breach of a promise: the view of a session without shares stood still. It now follows the cluster's time.

Jazzer ran 1,049,537 inputs in 8 minutes against the decoders and whole sessions, with what the gateway lets through applied to a real group's state. It found nothing. Inputs were
at most 1 KB, so it says nothing about huge ones. To run it:

    mvn -pl server/store -am -Pfuzz test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
    cd server/gateway/target
    java -cp "test-classes:classes:$(cat classpath)" com.code_intelligence.jazzer.Jazzer \
        --target_class=dev.hawser.server.gateway.WireFuzzer -max_total_time=60
