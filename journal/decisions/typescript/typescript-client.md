# The TypeScript client and the console

**Status: partly replaced.** Writing a record now needs a shape, and unknown fields follow [shapes-and-two-rules-in-typescript](shapes-and-two-rules-in-typescript.md).

The client had to keep the Java one's promises in a runtime with one thread, no records and no 64-bit numbers. All figures here are
from Node 20 on a busy machine (load average 60 to 80 on 32 cores), so only large ratios mean anything.

## Snapshots: a tree, not a copied map

A snapshot must stay as it was, and the plain way is to copy a `Map` for each frame. Milliseconds for a frame of ten writes:

| Objects in the share | Copied `Map` | Persistent AVL tree |
|---|---|---|
| 1,000 | 0.10 | 0.012 |
| 100,000 | 70 | 0.068 |

A frame comes every 20 ms, so copying fails at ordinary sizes, and a `Map` has no ranges anyway. The tree is one small file. Its `diff` skips
shared subtrees, and serves watchers, live queries and `awaitChange` alike. So nothing keeps a trail of log entries, at the price that a
watcher is not told the single commits. Keys are strings with a byte to a character, which the engine compares and hashes by itself.

## One async function for each transaction

Java's `Calls` is a state machine with many stages, because bodies run on other threads and may be stale by the time they are sent. Here
a body is synchronous, and nothing can happen between its snapshot and its sending. That removes the check for doomed attempts and lets a
call be one loop. Async bodies were ruled out, not tried: they would bring both back, and hold a turn across the application's I/O.

Of Java's lines, only the simplest form is kept: a call joins one line, at its first loss. We guessed that this would save reruns. It does
not, since turns already do. One client starts 299 increments of one object, and 50 ms later another client starts one; three runs each, alternating:

| | Runs of the 300 bodies | All done, ms | The latecomer waits, ms |
|---|---|---|---|
| every loser asks the leader for a turn | 600, 599, 599 | 1,636, 1,181, 1,806 | 45, 1,111, 1,749 |
| one loser at a time does | 599, 600, 600 | 2,105, 1,234, 1,734 | 105, 14, 13 |

Lines stay for the last column: without them, one page's burst usually stands in front of everybody else. The first run of each kind was on
a cold server, and does not show it. To measure again, make `Lines.join` always return a first place.

## No schemas

Values carry their tags, so they decode without a schema, and a type parameter is all that an application writes. The cost is that the
client cannot tell a field that the application dropped from one that it has never heard of. Replacing the object would lose a newer
program's fields, silently. Keeping what a `put` does not name can only leave a field too many, so that is the rule, as in Java.

## What browsers change

These were reasoned, and only the first has a test.

- `performance.now()` may stand still while a laptop sleeps, which would understate an age by the whole night. The wall clock can be set
  back. The age is the longer of the two.
- A hidden page's timers run once a second, or once a minute. Messages still arrive, so an overdue probe is also sent on any message.
- A WebSocket shows nothing of a packet until all of it has come, so the patience for silence grows with each failed session.

## Overload and pauses

The window, the backlog and the patience after a pause are the Java client's, rule for rule: a second set of rules would have given one kind of process more of an overloaded cluster than the other.
Two things differ. A pause is a tick that is 1.5 s late, not 1 s, because a hidden page ticks once a second. And of the queues for contended keys, only the process's own line for a key has a backlog.

`overload.test.ts` offers a scripted cluster two and a half times its capacity, in fake time, and demands over 95% of that capacity with under half a second of work at the cluster. No real cluster has been overloaded from TypeScript.

## The console has its own port

`demo --serve` does not show the terminal demo's data. That is the benchmark's: 7,000 slots to a share, with random bytes for contents and
tallies that only its own drivers may change. Few of its moves would touch the few hundred slots that fit a screen. The served port has
200 containers with names, simulated traffic of its own, and the same invariant, which a Java process checks in each view that it is given.

## Tests

- Orders of events that a real gateway makes rare, such as half a frame or a doubt that settles in one share first, are scripted in fake time.
- The race of two pages is forced: a proxy holds back both attempts until both pages show *pending*.
- Six bugs were planted, one at a time, and each failed a test: publishing a held-back view, keeping half a frame, trusting the refusal of a
  second copy, taking the age from the wrong probe, not tracking ranges, and not tracking keys.
- The wire vectors at first missed a message that was added to the format meanwhile, and that would have cost the client its session.
  The Java test now demands a vector for every kind of message.
- A test that failed in 13 of 18 runs was the Java half's mistake: it used `require` on what TypeScript had just written. A body that throws
  is judged by the local copy alone, as the guide warns.

Checking and testing both packages took 51 s. Pinned to two cores, the tests alone took 116 s, and passed. The client is 50 kB minified,
and 17 kB compressed.
