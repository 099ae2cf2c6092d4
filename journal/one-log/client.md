# A cheaper Java client

**The client is still dear.** Three changes take about 6% of its time and 17% of its garbage. The largest cost, a weak reference for every record that is read, cannot go without a change to the mapping's rules.

## Method

- **Moves** is `bench moves --groups 1`. An agent in the driver's JVM read each thread's processor time and allocated bytes over the measured 8 s. The figures include the benchmark's own work.
- **The body** is a move with no cluster: seven reads and three puts through `ObjectMapper` and `ShareWriter`, on three threads, in a heap of 1 GB.
- The benchmark runs its drivers under Shenandoah, on JDK 25.

## The profile

async-profiler, at `--scale 0.25`, with one server on the same four cores of a busy machine. A move took 56 µs and 20 KB, at 38,000 a second.

| Threads | µs | Of that |
|---|---|---|
| The loop | 9.9 | Taking runs 31%, ending calls in a view 16%, verdicts 10%, Netty's own loop 9%, appending to tails 8%, socket writes 7% |
| Workers | 31.9 | `WeakIdentityMap` 25%, finding objects in copies 17%, the benchmark's records about 14%, sealing 4%, folding 2% |
| Collector and reference handler | about 11.5 | Its hottest stacks are marking, and processing weak references |

The loop has no hot spot. Its samples fall on trivial lines, and move to others when the code changes. That suggests waits for memory: a call is some 25 objects, which another core has just written. No counter was read to confirm it.

Of the garbage, writers' arrays were 20%, and the slices and readers of walks over fields 18%.

## The changes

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

## What failed

These are single runs of the body with its collector, against 24 to 25 µs under Shenandoah and 14 under G1.

| Option | Shenandoah | G1 | Verdict |
|---|---|---|---|
| A table without locks | 22.9 | 14.2 | No gain. The profile blamed the monitors, which was a wrong guess |
| A bare prototype of change 2, whose entries have no value | 19.4 | 8.9 | Better than what was built. Try a separate set for records that hide nothing |
| Holding the last 64 records of each of 32 stripes strongly, to make their weak references side by side | 15.4 | 13.1 | It keeps the application's objects alive |
| **Not remembering records that hide nothing** | **4.2** | **3.8** | It changes the rules |

The last row is the root: **remembering is two thirds to four fifths of the body's cost.** It exists so that an instance that was read can be told from an equal one that was built. Without it, such an instance counts as built. Its blind put would then keep the stored object's unknown fields, or count as a read, and among several versions it could be refused. A run could remember its own reads in a plain list, so that only instances from outside it would be affected.

## The roofline

The prototype's client takes 2.8 to 3.3 µs flat out, without mapping. The body without weak references takes 4. So about 7 µs and 2 KB are possible, and we are at eleven times that time. At 8.4 µs, one loop ends near 120,000 moves a second.

## Next steps

1. Decide on the rule above. Nothing else in the workers is as large.
2. Give the loop one flat object for each call: stage, times, message, and the hashes of its keys in one array. Make `Turn`, `Diagnosis`, `WaitCheck` and `LocalRetries` at the first loss.
3. Make `Lines` a table of those hashes, with a queue only for a key that is contested. Find calls by a ring of births, and keep those that await the view in a queue, since times mostly come in order.
4. Work in batches: load ahead for all the runs of one pass and all the changes of one frame, as `Prefetcher` does in the store, and read the clock once. Build outcomes on the workers.
5. Encode fields straight into the attempt's message. A value is now copied four or five times on its way there.
6. Workers take 53 µs on 32 cores and 32 on four, though at other sizes. See whether waking a thread for each task is the cause.
7. Folding tails, which is 45% of the workers' time in `peak`, was neither profiled again nor changed.
