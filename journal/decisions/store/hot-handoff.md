# The hot header, and what a handoff costs across machines

**Status: partly replaced.** A hot object now changes hands as [handoff](handoff.md) and [one-group-handoff](one-group-handoff.md) say. Relays, polling and the porter were deleted ([deleting-on-the-servers](deleting-on-the-servers.md)).

## The problem

In `peak`, 400 processes read, change and write one header 100 times a second. Those commits go one at a time, so the
mean **handoff**, from one commit to the next, must stay well under 10 ms or the queue grows without end; for a p99 of
100 ms it must be about 6 ms. Its floor through a gateway is three round trips and an fsync. Between our machines an idle
round trip took 0.8-1.1 ms on a good day and 1.1-3.3 ms on a bad one, and about 1.5 ms under this load.

All runs below are full `peak` on 6 stores and 10 gateways of 6 cores each, one run of 30-40 s for each row, on machines
whose network is noisy. The steps were timed with temporary probes in the leader and the lane.

## What we tried

| Change, on top of the row above | Header commits a second | Its p99 | Other classes |
|---|---|---|---|
| Lag, and fewer packets to processes | 0 | never | collapse: 45,679/s, 370,728 unfinished |
| Queues kept in order; a thread for each replica | 82 | never | 60,013/s, p99 465-668 ms |
| A second batch in flight; commits logged at their own proposal; the next writer served first; short TCP resends | 88 | never | p99 88-383 ms |
| One lane for each gateway; no `Want` to busy groups; relayed parts | 102 | 8.1 s | p99 165-315 ms |
| The same, with one erratic machine replaced | 99 | 2.1 s | p99 89-199 ms |
| Detours for votes; a least lease of 20 ms, not 50 | 101 | 1.9 s | p99 147-315 ms |

Several changes share a row, because each run took three minutes on 250 cores. Their separate effects are known only
where the probes show them:

| Step of a handoff, median ms | Second row | Last row |
|---|---|---|
| attempt arrives, until applied | 4.4 | 2.3 |
| grant leaves, until the next attempt arrives | 6.6 | 4.6 |
| of which the gateway waits for the view | 1.6-2.1 | 0.1 |
| of which gateway to process and back | 1.7-1.9 | 2.1-2.3 |

**The collapse was ours.** The first turn queues were lists that each arrival searched. Once the header fell behind, 47%
of the leader's thread went to those searches, which slowed the handoff further. Queues are now sorted by age, and
nothing searches them.

**Lag.** The next writer needs a view that holds the last commit, and so waits for every group in its view to close that
time. Groups trailed the clock by 10-13 ms, because some attempt on several groups is always undecided. That alone would
have exceeded the budget, so we did not run without it. A group with a queue now stamps its own commits in the past
(`Lag`). It costs every view that includes the group about 5 ms, which is most of why ordinary commits are confirmed at
a median of 18-20 ms.

**A wrong guess.** At first a lagging group logged a commit when its stamps reached the commit's time. Its own lower
proposal then held its closed time back, and the wait for the view stayed near 2 ms. Logging at its own proposal removed it.

**A second batch.** A turn's attempt waited half a round for the batch in flight. It now overtakes
(`Batcher.logAtOnce`, `Follower.sendAhead`). Doing that for every command would double the packets, so only an attempt
that others queue behind does.

## Where that left it

The median handoff is about 7 ms and the mean 8-9, so the queue is stable but runs at 80-90% of its capacity. Each stall
of a link (there is one of 100-500 ms every few seconds on this network) then takes seconds to work off. **The target of
100 ms is missed for this class across these machines.**

Not built:

- **A direct path for turns** (built later, in a form that keeps the promise: see below). The holder would get the share's latest entries from the leader's server and send its
  attempt there, on a second connection. That saves the two hops between leader and gateway, about 2.3 ms, and needs no lag.
  The body would run on a snapshot of that share alone, ahead of the process's view, so promise 3 needs new wording or a
  new argument first.
- **Moving the 400 sessions to the leader's server** saves the same hops, but their frames are about 190 MB a second
  (estimated), and the most that we saw one of these machines send was 160.
- **Handing on a value before it is durable** would take replication out of the handoff. A body could then see a commit
  that is later lost, so we rejected it.

On a network with round trips of 0.2 ms, the same steps should add up to under 3 ms. That is an estimate.

## Second attempt

We then built [closed times by share](closed-times.md), [range placement](../cluster/placement.md), the [shortcut](../client/shortcut.md), [leases at the leader and passing
turns](passing-turns.md), [fewer writes for leaders](leaders-writes.md) and [polling](polling.md). Each row is one run of full `peak` with probes, on a new set of
machines. Times are means in ms, over spells of 20 s. **The machines changed more than the code did**: the rows are in the order run, and the hosts grew busier all the while.

| Code | Servers × cores | A round, all groups | Attempt to applied | Grant to attempt | Header, a second | Its visible p99 |
|---|---|---|---|---|---|---|
| As above | 16 × 4 | 2.0-2.7 (medians) | 4.1 (median) | 11.0 (median) | 25 | never |
| Closed times, placement, leases | 6 × 8, 8 × 6 | 1.7-2.9 | 2.1-2.5 | 5.7-9.2 | 98 | 872 |
| And the shortcut | 6 × 8, 12 × 4 | 2.0-5.4 | 2.9-3.5 | 3.9-4.7 | 98 | 375 |
| And `Raise`, polling, fewer writes | 6 × 8, 12 × 4 | probes lost | | | 75 | never |
| The same | 6 × 7, 9 × 6 | 2.8-8.6 | 5.3-11.2 | 8.3-13.3 | 49 | never |

In the last row we switched polling, the porter and the sparing of acknowledgements off and on within the run, fearing that we had made things worse. With all
three off it was no better. The guests' own counters showed why: their hosts withheld up to 11% of the processor, and later 44%, where at first it was under 1%.
A loop in Python ran at anything from 219 to 476 on machines of one kind. So **those three changes have no measured effect across machines**, for better or worse.

**The shortcut took about 2 ms from the grant's side, and gave back nearly 1 on the leader's**, whose server now also runs a hub for all 400 shares and is the
busiest of all. It is not clear how much of that 1 ms was the slower hosts.

**Wrong guesses.**

- That the kernel's congestion control (BBR, with its pacing) caused the stalls of single links. Switching every socket to CUBIC and back every 20 s showed no difference in two runs. Nor did
  going back to the kernel's 200 ms before a resend, in one spell.
- That more, smaller gateways would help. Twelve of 4 cores had fewer stalls than eight of 6, whose links were near their limit, but were 65 to 85% busy, and every hop through them was slower.

**What is left** is four hops, an fsync and the body. When a round trip between idle machines is 1.1 to 1.5 ms the handoff is 7 to 8 ms under this load, and at 1.5 to 1.9 it is
about 9 or more. It needs to be 6. The next steps that we can see are each worth under a millisecond: a follower that tells the next holder itself, which saves one hop; and a hub on the leader's
server that keeps tails but no bases, which is a third of a core and much of that server's garbage. **On these machines the target needs a faster network, or a value handed on before it is durable, which we still refuse.**
On one machine, with the same code and the same 400 writers, the target was met in short runs, and later code meets it in long ones on a quiet host ([performance](../../runs/0.2.0/performance-0.2.0.md#one-machine)).
