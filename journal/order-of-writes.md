# The order of one connection's overlapping writes

## The problem

A page saved each keystroke without waiting for the last. After a failover [the text ended as an earlier keystroke](bugs/typed-text-ends-as-an-earlier-keystroke.md), though every call had committed. Java's asynchronous calls did the same, and need no fault for it, since their bodies run side by side. The order must hold by default, and must not slow calls on other keys, commuting updates or hot keys.

## Options

| Option | Verdict |
|---|---|
| Order only the first sending, as 0.5.0 did | An attempt that is lost or denied falls behind |
| One write of a key in flight | 3,000 updates on a link of 50 ms would take 150 s |
| A guard that names the call before, judged by the leader | It was built for 0.5.0 and undone: one stray attempt abandoned all behind it, and 2,500 of 3,000 were refused. It also needs a new message |
| An optional call that replaces the write that waits | The default stays wrong, and a replaced call has no outcome |
| Merge the waiting calls into one attempt | Each call has its own id and guards, and must fail alone |
| **Waves** | Chosen. It needs nothing of the servers |

Only the end matters. So a call may go without waiting if a later call that is held back overwrites it anyway, and the last goes once all others have committed. The 3,000 updates commit within 2 s on that link, which `TypedTextTest` holds. Small waves take turns, so that typed text does not flicker without a second fault. A wave of eight is bulk traffic, and stays open.

An update marks its entry as commuting, and each field that it sets as overwritten. So updates of different fields, adds and computed updates never wait for each other. A call that has read the entry goes alone, as it would conflict anyway.

## What went wrong

- **Calls that pick other keys.** At first a call held its place at whatever its last run had written. In `CrowdedShareTest`, commits fell from over 1,100 to 5, since moves queued for each other's slots. Keeping only the entries that every run has written gave 1,084, against a least of 1,184. A call now also runs once more before it queues, if the process's reruns tend to pick other keys, and the test passes.
- **A stuck glimpse.** We first let a TypeScript call keep its place while it waited for a lost group, which brought back [a fixed bug](bugs/an-append-to-a-lost-group-blocks-writes-to-healthy-shares.md). It now keeps its place only in the shares that it waits for.

## What it costs

- Two blind writes of one entry take two round trips, where they took one. Writes of one entry that alternate between kinds, such as puts and updates, take one each.
- In Java nobody can know what a body writes before it has run. So a call that writes waits for the first runs of its thread's earlier calls, for 250 ms at most. A thread that starts slow and quick bodies together slows the quick ones by that, unless it declares the slow ones long.
- If the last call fails, the entry ends as one of the wave before it, and not surely as the last of those.
- Appends and the moves in a list are not ordered.

## Measured

`hawser bench moves --scale 0.05` and `storm --writers 100` ran in turn with and without the order, for 6 s each, with one server. Server and client shared four cores of a machine whose load changed between the pairs, so only the figures of one row compare.

| Commits a second | Without | With |
|---|---|---|
| `moves`, with a line for every entry | 60,132 | 52,917 |
| `moves`, with no line for a sole writer | 42,381 | 40,127 |
| The same again | 42,482 | 36,614 |
| `storm` | 948 | 1,296 |
| The same again | 564 | 544 |

A further run of `moves` with no line for a sole writer had no partner, and gave 38,595. So one process that moves containers as fast as it can loses 5 to 14%, and leaving out the sole writers' lines gained nothing that these runs show. Its attempts for each commit rose from 1.44 to 1.53 in every run. We have not found out why, and would look there first. `storm` shows no cost beyond its noise.
