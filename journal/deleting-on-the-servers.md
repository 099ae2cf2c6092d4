# Deleting what did not pay on the servers

## The problem

Version 0.2.0 had 33 tuning mechanisms. Many had been added to win a benchmark on one machine, and showed no gain across machines. None could be switched off, so none
could be measured, and each made the next change harder: polling alone touched 31 files and three wire formats.

The rule from now on is that a mechanism stays only if a promise or a fault test needs it, or if switching it off costs at least 10% of a stated target, with realistic delays.

## What went

All of these went in one commit, `241c8ab`, because some of them cover for each other and only the sum says anything. Its parent has their code, and each one's own entry has its design.

| Mechanism | What it did | The best that it had shown | Entry |
|---|---|---|---|
| Races | Gave the next writer a turn too, when the holder was late | 0 to 6% across machines, after costing 15% at first | [racing-turns](racing-turns.md) |
| Polling, urgent batches, chains | Kept threads spinning for the next message | 469 to 824 handoffs a second on one machine, and nothing across machines | [polling](polling.md), [lone-commit](lone-commit.md) |
| Rouse | Asked a session's other groups to close a time before the verdict | 0.8 ms on one machine, before pledges did the same | [pledges](pledges.md) |
| Relays | Sent every participant the whole attempt, to pass on | The stall that it was built for stayed at 532 ms | [stalled-links](stalled-links.md) |
| Waves | Put off a replica's writes to its trees, and a follower's applying | Nothing end to end | [waves](waves.md) |
| Prefetch | Walked several trees side by side to hide cache misses | Nothing end to end | [cache-misses](cache-misses.md) |
| The porter, and favouring a server | Wrote a leader's packets from a second thread, and in a chosen order | No measured effect across machines | [leaders-writes](leaders-writes.md) |
| Owed ranks | Believed a rank of over five minutes from a session that had waited with it | Only in a simulation with the five minutes cut to a second | [kept-places](kept-places.md) |

That removed 2,229 lines and added 126. [deleting-in-the-client](deleting-in-the-client.md) has the client's part.

Two things behave worse now, and we accept both:

- If a gateway dies between sending two parts of a commit, the prepared part holds its shares' views for up to 600 ms, and the commit then aborts. With relays it committed within about 20 ms.
  The two tests of that went with the mechanism. The same 30 interruptions are still tested, and a new story bounds the wait.
- Writers that have all waited for one key for over five minutes are ranked by their latest request.

**One thing that we nearly lost by accident.** The first question for a late vote was sent together with the relay, so deleting relays would have put it off from 15 ms to 100. It now has a line of its own.

## What it cost

