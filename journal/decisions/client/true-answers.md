# True answers at the edges of a transaction

**Status: current.**

Outside checks of 0.2.0 found the commit protocol sound, and six answers around it wrong. Each now has a test that failed before its fix.

## An effect without its cause

A is confirmed in one process, which tells another to commit B in another group. B could get the lower time, because a busy group proposes times ahead and a contended one stamps
its batches in the past. `CauseAndEffectTest` shows B 1.6 ms before A. Our first version of that test had only the contended group, and passed without any fix: the lag alone is about as long as a commit takes.

| Option | |
|---|---|
| Report A only once every group has passed its time | Not built. Every commit would wait for the slowest group, and contended commits are to be stamped further in the past |
| Send the token with B, and have its leaders pull their clocks to it | Not built. A forged token would advance the cluster's time, so it would need a signature or a bounded wait in the leader, and a new field in two formats |
| **B's process waits until its own view has reached the token** | Kept. An attempt commits later than its snapshot, so nothing else is needed, whichever shares B has. No server sees the token |

The price is the wait. A quiet group's time moves with the probes, four times a second.

## Where the time went

`CONFLICT` was the default for any call that ran out of time after its first run. Now the body is blamed first, if it took over half the deadline. Then comes the link, if three round trips do not fit in the deadline,
and then the view, if it is over a second old or lacks a commit for which an earlier call waited in vain. What is left is a conflict only if the call has lost to somebody (`MissedDeadlineTest`).

## The others

- **A commit that the view lacks** throws `CommittedNotInViewException`. That is no `HawserException`, because all of those meant "not applied", and a handler that tries again would now apply the work twice.
- **Other threads** may not use a transaction. We did not put a lock in its place: the order of its writes matters, and a parallel stream has none. A live query has no order, so there a read on another thread only makes it depend on everything.
- **A read-only commit** resolved as *aborted*. Recording it would cost a log write for each read, and one that touches nothing never leaves its process. So the answer is named for what is known: *nothing written*.
- **An adopter's commit** was filed under the minter's origin, whose acknowledgements then released it. The fault was real (`LedgerTest`). A block of the ledger that has served its time now shrinks to its adopters' commits, which needs no new format.
