# Turns over HTTP

**The problem.** Beside two TypeScript writers of one entry, nine of nine Python calls lost until their deadline.

**A wrong guess** was that the gateway need only keep a loser's rank. But a commit over HTTP carries versions, and cannot run again at the gateway. On a key that changes every few milliseconds they are stale when they arrive, whatever the rank. The turn must last while the caller reads again.

| Option | Why not |
|---|---|
| Take a turn after every stale commit | A script that gives up would hold the others off for a whole lease |
| Hold the turn in the connection's own session | A proxy may close the connection after each answer, which would end the turn |
| **The caller asks by a header, and the turn has its own session and a new id** | It is chosen. Leaders know a turn by its id, so the commit may come by any way |

The abort's `staleAt` is raised to the last write of what was read, since a quiet watch tells the cluster's own time only once a second. Python asks from its second try, for 100 ms and twice its body's time, and doubles the former with each loss.

The calls that starved now take 0.2 to 0.3 s. Six Python processes rewrote one key for 5 s, three times, on three cores of a busy machine.

| | Commits | The fewest and the most of one process |
|---|---|---|
| 0.6.0 | 211, 289, 352 | 7–57, 32–62, 43–82 |
| With turns | 188, 299, 352 | 29–34, 46–53, 54–65 |
