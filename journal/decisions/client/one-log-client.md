# A cheaper Java client

**Status: partly replaced.** Unknown fields now follow [two-rules-for-unknown-fields](two-rules-for-unknown-fields.md). The rest holds.

**A move costs the client 21 to 26 µs, where it cost 56 to 63, and one process can make about 220,000 a second, where it made 150,000.** Both are against a stub gateway. The aims were 15 µs and a loop of 2.5 µs. They are missed: the loop takes 4.0 to 4.4. On a real cluster the servers end `moves` far earlier.

## Method

[`ClientCost`](one-log-client/ClientCost.java) runs the benchmark's moves against a gateway in the same process, which commits everything after a fixed delay. Its own threads are left out of the figures. It validates nothing, so it shows costs, and the tests and `bench` show correctness.

    java -XX:+UseShenandoahGC -XX:+UseCompactObjectHeaders -XX:ConcGCThreads=2 -XX:+UseTransparentHugePages -Xms4g -Xmx4g \
        -XX:+AlwaysPreTouch -cp 'LIB/*' journal/decisions/client/one-log-client/ClientCost.java moves 1024 1000 6 3

Runs last 2 to 5 s, on 32 virtual AMD EPYC cores with JDK 25. Semicolons separate runs. The columns "before" and "1 to 4" alternated on one machine. "All" is from later machines, so it compares only roughly.

## The changes

1. **No weak reference for a record that hides nothing,** until the process meets unknown parts in its type. The default pool also wakes one thread at a time.
2. **Less garbage in a body:** exact arrays, no patch that is then thrown away, and maps only when needed.
3. **The loop waits less for memory.** It prefetches the objects of 16 runs together, and finds lines by hash in a flat table. With 256 calls in progress, one attempt in eight carries an acknowledgement.
4. **No false sharing** of two counters that all threads change.
5. **Endings in batches:** prefetched, with one reading of the clock, and handed over 32 at a time. Blocked callers wake each other.
6. **A busy loop skips its second look at a run's reads** if a Bloom filter of the process's own recent writes clears them. Another process's write in that moment, 5 ms at most, now costs a denial in place of a local rerun.

| | Before | 1 to 4 | All |
|---|---|---|---|
| Moves, delay 2 ms: µs in all | 62.5; 58.1; 55.9 | 25.8; 22.4; 20.8 | 31.5†; 28.8† |
| The loop, µs | 6.4; 5.8; 5.8 | 5.4; 5.4; 5.0 | 6.0†; 5.5† |
| Thousand a second | 134; 150; 149 | 161; 158; 174 | 151†; 169† |
| KB | 15.7 | 11.1 to 11.6 | 11.5 |
| Delay 1 ms: µs in all | 60.4 | 20.6 | 22.9; 20.8; 31.2† |
| The loop, µs | 5.8 | 4.4 | 4.4; 4.0; 5.2† |
| Thousand a second | 151 | 204 | 216; 231; 180† |
| 256 blocking threads: thousand a second | 48 | 72 | 76† |
| Their loop, and all, µs | 15.1 and 89 | 12.4 and 50 | 9.0† and 84† |
| An object of 64 KB, µs | 402 | 286 | not run |
| 2,000 reads and writes, ms | 11.4 | 5.0 | not run |
| A lone commit with no delay, µs elapsed | 220 | 188 | not run |
| `bench moves --groups 1`: thousand a second, and the driver's µs | 37.6 and 72 | 57.0 and 33 | 64 and 41; 81 and 34 |

† The host withheld up to a core. The last row includes changes to the servers, and the benchmark's own cheaper bookkeeping: one thread now records times, for about 1.4 µs a commit. That was not timed alone. No other row includes it.

Each change by itself was timed only in single runs, on four cores of a busy machine:

| Change | Gain |
|---|---|
| 1 | 42 to 28 µs in all, and 22 in a calmer minute. The pool was not timed apart |
| 2 | 21.9 to 18.5 µs, and 15.0 to 11.5 KB |
| 3 | The loop from 7.7 to 6.3 µs |
| 4 | None shown. The samples that it was aimed at went only with change 5 |
| 5 | The loop from 17.8 to 9.6 µs with blocking callers. The work moves to their threads, and the total did not fall |
| 6 | `overwrittenIn` was 12% of the loop, and the filter is about 2% |

**On 32 cores, 5 and 6 gain little that stands out from the difference between machines.** The loop is now a third frames, a fifth sockets, and the rest calls, with no hot spot.

## What limits the rate

- **Lines do not.** With 1,024 calls in flight, a commit takes 1.1 runs and spends 2 to 5% of its time in line, at any rate. With 4,096 it takes 1.46 runs and 40%, and the rate is no higher. No call was queued by the limiter.
- **Convoys do.** 220,000 a second need a whole cycle of 4.6 ms. On a real cluster each stage handles some 400 commits before the next sees any: 7.5 ms until the verdict, 1.2 until the view, and 1.8 until the callback. Capping the leader's batches at 96 gave 89; 90; 95 thousand, against 64; 68; 78; 81. A cap of 40 gave 90.
- **A lone commit** wakes the loop twice and a worker once, at 55 to 75 µs each. A callback that starts the next call also wakes a second worker in vain, which costs it 15 µs, because it might block. None of these was removed.

## Unknown fields without weak references

A read record with nothing hidden must be told from a built one only where the built one could be refused, and that takes unknown parts in its type. So the process remembers such records from its first meeting with those parts on. A run during which that happens, and which stores a record of the type, runs again.

A list of each run's own reads was the first plan. It would have missed `Records.with` and `unchecked()`, which have no run at hand, and would have refused records from snapshots for ever. The chosen rule refuses only those that were kept from before the first meeting. Its costs: a type with unknown parts is as dear as ever, and until then the blind put of a nested record that was read also reads its key.

## What failed

- **The pool stalled on JDK 17.** A test of blocked tasks hung with one thread idle: the fork-join pool had overlooked the one task that calls a thread. A check after 10 ms now sends a spare thread. A plain pool would not replace threads that wait for futures.
- **[Calling up to four threads at once](one-log-client/call-several-threads.patch)** halves the wait for a callback. Against the stub it makes 242; 261 thousand for 216; 231, but takes 31; 28 µs for 23; 21. On a real cluster it made 68; 78 thousand for 64; 81. Apply it once the servers carry more than the client does.

## Next steps

1. One flat object for a call, in place of the sixteen that are prefetched.
2. Encode fields straight into the message, and decode from the page. An object of 64 KB still makes 1 MB of garbage.
3. Let a lone caller write to the socket itself, which saves one wake-up.
4. Folding tails, 45% of the workers' time in `peak`.

## The first attempt

It took about 6% of the time and 17% of the garbage, and found the cause that change 1 removes.

### Method

- **Moves** is `bench moves --groups 1`. An agent in the driver's JVM read each thread's processor time and allocated bytes over the measured 8 s. The figures include the benchmark's own work.
- **The body** is a move with no cluster: seven reads and three puts through `ObjectMapper` and `ShareWriter`, on three threads, in a heap of 1 GB.
- The benchmark runs its drivers under Shenandoah, on JDK 25.

### The profile

async-profiler, at `--scale 0.25`, with one server on the same four cores of a busy machine. A move took 56 µs and 20 KB, at 38,000 a second.

| Threads | µs | Of that |
|---|---|---|
| The loop | 9.9 | Taking runs 31%, ending calls in a view 16%, verdicts 10%, Netty's own loop 9%, appending to tails 8%, socket writes 7% |
| Workers | 31.9 | `WeakIdentityMap` 25%, finding objects in copies 17%, the benchmark's records about 14%, sealing 4%, folding 2% |
| Collector and reference handler | about 11.5 | Its hottest stacks are marking, and processing weak references |

The loop has no hot spot. Its samples fall on trivial lines, and move to others when the code changes. That suggests waits for memory: a call is some 25 objects, which another core has just written. No counter was read to confirm it.

Of the garbage, writers' arrays were 20%, and the slices and readers of walks over fields 18%.

### The changes

1. `FieldCursor` keeps offsets, and copies no name or value.
2. `WeakIdentityMap` keeps its entries in order of arrival, behind an index of numbers.
3. The loop does not compare a run's reads with a view that the body's thread has checked, and takes an attempt's size and kind from the `Submission`.

All three, alternated on a quiet machine of 32 cores, at full size, for one move:

| | Before | After |
|---|---|---|
| The loop, µs | 9.4; 9.7; 8.8 | 8.6; 7.7; 8.4 |
| Workers, µs | 55.1; 57.2; 53.5 | 53.4; 48.5; 51.1 |
| The process, µs | 85.0; 93.4; 82.0 | 79.7; 77.0; 80.1 |
| The process, KB | 19.1; 20.7; 20.6 | 17.5; 17.2; 17.1 |
| Thousand moves a second | 40.6; 38.2; 44.0 | 42.5; 45.4; 40.8 |
| The body with its collector, µs: Shenandoah | 20.8; 24.4; 19.9 | 16.4; 17.3; 18.7 |
| G1 | 10.5; 11.6; 9.0 | 9.2; 9.3; 9.5 |

The rate did not measurably change, and the loop was busy for only a third of the time. Only change 3 touches the loop, but it was not timed alone. The other two, on the body with its collector, on the busy machine:

| | Before | Change 2 | Changes 2 and 1 |
|---|---|---|---|
| Shenandoah, µs | 21.0; 22.5; 25.4 | 21.4; 26.2; 25.1 | 18.2; 23.0; 26.7 |
| G1, µs | 12.9; 12.6; 13.4 | 11.3; 11.1; 13.0 | 11.9; 11.9; 12.1 |
| KB, Shenandoah | 11.0 | 11.1 | 8.2 to 8.5 |

So change 1 saves garbage and no time that this noise shows. Change 2 saves about a tenth under G1, and nothing that shows under Shenandoah. Four seeds of the simulation have the same traces and fingerprints before and after.

### What failed

These are single runs of the body with its collector, against 24 to 25 µs under Shenandoah and 14 under G1.

| Option | Shenandoah | G1 | Verdict |
|---|---|---|---|
| A table without locks | 22.9 | 14.2 | No gain. The profile blamed the monitors, which was a wrong guess |
| A bare prototype of change 2, whose entries have no value | 19.4 | 8.9 | Better than what was built. Try a separate set for records that hide nothing |
| Holding the last 64 records of each of 32 stripes strongly, to make their weak references side by side | 15.4 | 13.1 | It keeps the application's objects alive |
| **Not remembering records that hide nothing** | **4.2** | **3.8** | It changes the rules |

The last row is the root: **remembering is two thirds to four fifths of the body's cost.** It exists so that an instance that was read can be told from an equal one that was built. Without it, such an instance counts as built. Its blind put would then keep the stored object's unknown fields, or count as a read, and among several versions it could be refused. A run could remember its own reads in a plain list, so that only instances from outside it would be affected.

### The roofline

The prototype's client takes 2.8 to 3.3 µs flat out, without mapping. The body without weak references takes 4. So about 7 µs and 2 KB are possible, and we are at eleven times that time. At 8.4 µs, one loop ends near 120,000 moves a second.
