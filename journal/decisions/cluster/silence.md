# One table and one timeline for silence

**Status: current.** Servers that are only gateways now [hear of each other through a store](who-watches-whom.md).

**The problem.** A review found seven places on the servers that each judged whether a peer had fallen silent: `Hub`, `GroupProgress`, `Routes`, `Leaders`, `Liveness`, `Bypasses` and the mesh's `Outbound`.
Their thresholds of 0.4, 0.8, 1, 1.5 and 2 s had to stay in order with each other and with the client's, and nothing said so. [cut-off-gateways](../gateway/cut-off-gateways.md) tells what it costs when two of them act in the wrong order.
They also disagreed on how to count. `Bypasses` counted its own heartbeats and `Liveness` read the clock, so a server that had been paused took every peer for down while it still trusted every path.

**What we did.**

- `Paths` replaces `Leaders`, `Liveness` and `Bypasses`. It has a row for each server and one for each group, and makes the judgements that `Hub`, `GroupProgress` and `Routes` made. Those three now only report answers and ask.
- `Silence` derives every threshold from two periods, and its constructor rejects periods that would put them out of order. The Java client takes its probe period and its limit for a dead link from the same record.
- A server's silence is counted in one way, in the judge's own heartbeats. That is the one change of behaviour: after a pause, a server no longer takes the others for down until it has missed eight of their heartbeats.

Three classes became two. The change took out 22 named numbers and put back three. `Silence` adds the two periods and the ten multiples of them. No fault test was changed, and the unit tests of the old classes went into `PathsTest`.

**What we left, and why.**

- `Outbound` still counts the silence of its own connection, with thresholds from the timeline. A server has a connection for each loop, and one can stall while heartbeats pass on another, so the table cannot speak for it.
- We considered judging a group by its leader's server, which would leave one kind of row. But a leader that has lost its majority goes on sending heartbeats, and only the answer to a round shows that the group works.
- The two periods are not settings. Servers and processes would have to agree on them, and nothing carries them from one to the other. The TypeScript client repeats the process's three numbers.
- The third-server route of a late vote is the leader's business still. It acts within tens of milliseconds, long before anything here.
