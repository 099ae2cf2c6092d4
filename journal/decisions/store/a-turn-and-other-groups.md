# A turn and the other groups

**Status: current.** It goes on from [handoff](handoff.md) and [three-hops](three-hops.md).

## The problem

With several groups, a hot key had no early grants, no frames from followers and no races, even if none of its writers had a share elsewhere. And once the other groups are paced, a holder that does have one waits longer for its view.

## Why no body runs ahead of its view

The plan was to run a turn's body on the hot group's shares alone, at the grant's time. That would have deleted the lag and the excerpts. **It breaks promise 30,** under which a run is one of its process's looks, as both of our judges read it.

1. The body sees the hot share at the time T, while another group holds the view at V, below T.
2. Another thread then takes a snapshot. That may not be below T, must hold all open shares at one time, and may not wait, since a process that is cut off keeps reading.
3. No such snapshot exists until the other group has closed T.

Nor can the other groups close T ahead of time. Their next commits would lie above it, and the order of real time would then lift the hot group's stamps too. So a holder must wait for every group in which it has a share, and only the lag can shorten that wait.

## What we built

- **Early grants, followers and races apply in every group.** A holder whose shares all lie in the hot group asks no other. With a port in one group, that is 398 of the 400.
- **A holder that spans groups hurries its main session at the early grant,** so its other shares come while the hot batch is replicated. It reports the wait from when the hot shares had arrived, and the lag grows to cover that.
- **Holders are raced only while there is no lag.** Otherwise the rival would wait for the same group.

[Spans.java](a-turn-and-other-groups/Spans.java) has eight writers beside two busy groups, with hops of 0.75 to 1.5 ms. These are handoffs in ms, for two seeds that agree within 0.1, with the lanes' time rounds.

| Writers that span | Before: calm; one other leader is 10 ms late | After |
|---|---|---|
| None | 4.96; 5.17 | 4.07; 4.12 |
| One | 5.12; 5.40 | 4.23; 4.27 |
| All | 5.11; 5.39 | 4.22; 4.24 |
| All, and a second excerpt is fetched at the early grant | | 4.97; 4.48 |
| All, with that excerpt in place of the hurry | | 4.97; 4.48 |

We had expected the second excerpt to help. But a wait for an excerpt that is on its way is not reported, so the lag stayed too short.
