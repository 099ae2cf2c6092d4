# How can the promises be checked without knowing the implementation?

The simulation and the torture runs share a checker, and were written by people who knew the protocol. A promise that they
misread would be misread in both. The audit was written from the documents alone; [verification.md](../docs/verification.md) has its results.

## Replay, not inference

A black-box checker usually infers the order of commits from the values read, which confines the workload to lists that only grow.
Hawser's API claims more: each commit and snapshot reports a time, and a snapshot holds *exactly* the commits up to its own. So the judge
takes the system at its word, replays the commits in that order on a model, and compares every read. Any operation that the model can
perform may then be in the workload: deletes, scans, guards, bounds, list moves. Inference was not built, since the other checker does that.

Times alone do not show strictness, because unrelated commits may be timed against real time. So the judge also looks for a cycle
among conflicts and the clients' clock. Adds to a counter commute, and get no edges among themselves.

## Making promise 8 able to fail

Wiping one server of a healthy three proves little, as the other two outvote it. The audit lets one replica fall behind, wipes a second,
and cuts off the third. The only majority is then one that lacks confirmed commits, and any commit in the next 8 s is a breach.

## Where the judge was wrong

The first run, of 14,800 commits, reported a stale read-only commit. It had read a list after another process's confirmed move in that
list, on a snapshot from before the move. But the element was gone, so the move did nothing and either order explains the read. A write that
changes nothing now counts as a read.

The same run had watchers told of a commit at time 68,990,973 that resolved to 60,497,563. That was real: it had been parked. The design
allows it and the Javadoc did not, so the judge allows a time that is over a second later, and reports how often.

## What it found

No breach of safety in five runs. One of availability, in three of them: a client refuses at once after a second gateway fails it,
though others answer.
