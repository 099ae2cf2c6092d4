# Checking the promises, a tenth time

A tester who had written none of the fixes recorded what clients sent and got back from 2a3c62fe, and judged that with a checker of their own. All servers and clients were separate processes, on six cores. Each setting ran once, for at most 150 s.

## What ran

| Load | Size | Beside it | Result |
|---|---|---|---|
| Java, TypeScript and HTTP on the same five shares: open, unopened and by ranges, with all collections, guards, leases, a unique index, the past and four consumers | Nine runs, about 145,000 commits, 1 to 5 groups | Moves, growth, merges, drains and a split. Kills, freezes, cuts, power cuts and clock jumps. Empty, old, hung, failing and full disks | No lost commit or wrong read. One run lost a live holder's lease |
| Swaps, hot objects, counters, queues and fenced writes, each outcome held against the feed | 1.77 million commits, up to 12,000 a second | Moves, growth, merges, faults, and an overload of 40,000 calls | No wrong answer |
| The first load during a rolling upgrade from 0.4.0, with steps back | Three runs | | The checker flagged that release's known bugs. In the two runs that noted the time, it flagged nothing after the last old server had gone |
| Random records through Java, an older Java record, TypeScript and HTTP | 400 records of 35 fields | | A map's key of negative zero was lost |
| A React page over two groups | 2,339 renders | A link that breaks | None was torn |

## What it found

- [A negative zero as a key](../../bugs/a-negative-zero-in-typescript.md)
- [A lease in a split of the servers](../../bugs/a-split-of-the-servers-ends-a-live-holders-lease.md)
- [A late asynchronous call](../../bugs/an-async-call-outlasts-its-deadline.md)
- [A dead group that was reported as a conflict](../../bugs/a-dead-group-is-reported-as-a-conflict.md)
- [A presence that never returned](../../bugs/an-unseen-presence-never-returns.md)

## What it did not settle

Of [the promises](../../../docs/promises.md), it judged 2 to 4, 8 to 10, 13, 15 to 21, 23, 24, 28 to 30, 32, 34, 36, 38, 40, 42 to 44, 46 to 48, 59, 67 to 72 and 76 to 78. It judged 7, 25, 55, 60, 64, 66 and 74 in part, and no others.

In the overload, 18,000 calls ended 3 to 6 s after their deadlines, on saturated cores. That was not traced. Two more leads are untried. During a long move, both leaders may count one holder's silence. And a server that stops with HTTP requests under way logs a rejected task, so those callers may get no answer.
