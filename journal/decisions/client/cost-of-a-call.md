# What a call costs the client's loop and the lane

**Status: current.**

## The problem

The goal is 250,000 `moves` a second with one client. One thread of the client and one lane carry every move, so each may take 4 µs. On four cores of a busy machine, `moves --scale 0.5` gave the loop 5.4 µs and the lane 6.3.

## The roofline

| The loop | µs | What must stay | µs |
|---|---|---|---|
| Taking a run, and sending it | 2.0 | Fetching about six cache lines from another core, and two tables' entries for each of three keys | 0.6 |
| Its verdict | 1.0 | A look-up, and the tables again | 0.3 |
| Its ending | 0.8 | Handing over the result | 0.2 |
| Frames and sockets | 1.6 | The same | 1.6 |
| **In all** | **5.4** | | **2.7** |

| The lane | µs | What must stay | µs |
|---|---|---|---|
| Checking the bytes, and the digest's two hashes | 0.95 | The same | 0.95 |
| The rest of `gateway.commits` | 2.0 | Two copies, a table's entry and the verdict | 0.5 |
| The hub, folds, frames and sockets | 3.35 | Not counted here | 3.35 |
| **In all** | **6.3** | | **4.8** |

The right columns are estimates. They say that **no change to `gateway.commits` alone brings the lane to 4 µs.** A path that passes plain attempts through as bytes could gain 1.5 µs at most, and would be a second copy of the rules for repeats, budgets and deadlines. It was not built.

## What was changed

- The marks of a call's writes are one small array, which the loop prefetches. `WriteOrder` fell from 17% of the loop to 10%.
- A busy process takes its verdicts sixteen at a time, after prefetching their calls. Commits await the view in a sorted list, in place of a heap.
- The lane reads the clock once for an attempt and once for a message of votes, where it read it ten times. `gateway.commits` fell from 41% of the lane to 38%.

On 32 quiet cores, in turn, `moves` made 110,800 and 102,500 a second without these, and 113,100 and 121,100 with them. The runs had 14 s of warm-up and lasted 8 s. They do not tell the changes apart.

## The order of overlapping writes costs 13%

In the same turns, a build that gives no call a place in the [order](order-of-writes.md) made 129,300 and 138,700. We have not separated its causes: the tables, the wait for a thread's earlier bodies, and the wait of a call that picked a busy key, which could have run again at once.

## What stands in the way

The goal is missed by half. One run of `storm --computed` made 61,900 a second, of 100,000. Under `moves` the servers took about 45 µs for a move, where the goal is 17, and `gateway.commits` is 2 of those. The loop is within twice of its roofline, and the lane's larger half is its hub and frames.
