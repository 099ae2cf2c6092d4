# The patience of the port's test, and a second look at the sockets

## Why `PortTest` timed out

`aWebSocketCarriesOneMessageInEachFrame` once waited for an echo until its minute was over. The suspicion was a message or a wake-up lost by the changes to `core/net`. It was neither.

The test's server gave a stranger 2 s for its first message, where the product gives 10 s. In a cold JVM on a busy machine, the upgrade to a WebSocket and the first frame take longer. The watchdog rightly closed the connection, and the test's listener ignored that.

| Run, with more JVMs than cores | Result |
|---|---|
| The test's exchange about 9,000 times in 20 JVMs, with the watchdog printing its reasons | 14 failures, each on a JVM's first connection, and each with "it sent no whole message in time". In 4 both sends succeeded first, which would hang the test. The other 10 threw |
| Of those JVMs, the ten with 05b0e5157 and the ten with the new code | 9 and 5 failed, so the cause is older than the changes |
| The test itself, 12 cold JVMs each, side by side | The old one failed 12 times, by throwing. The new one passed 12 times |
| `NettyDialer` against an echoing `NettyLink`: 12,500 connections, two thirds with TLS, sending during the handshake, through `executeFirst`, with pauses in reading, and messages of up to 2 MB | All 240,000 came back whole and in order |

Reading found no lost wake-up either. Each `executeFirst` posts its own waking task after it has queued, `postUnhurried` always has a timer that wakes the loop later, and a direct writer first checks that the channel holds no bytes. The second thread for a loop's sockets and `executeWhenAwake` were not put under load.

## What changed

`PortTest`'s server now has more patience than a test has time, and a WebSocket that ends fails its test at once. Only `silenceAndDripsTimeOut` has a server with 2 s, and it also checks that an idle client outlives them. No assertion was removed. The tests of oversized messages are stricter, as the timeout could close their connections in place of the refusal. A second reader found it as strict: the timeouts are still demanded at 2 s, of a server that is made for them. `NettyMeshTest` keeps the 2 s.

## Other tests

These verdicts come from reading, by someone who wrote none of the changes. They agree with [the earlier ones](counting-followers-and-three-hops.md).

| Test | As strict? |
|---|---|
| `LoopLoadTest` | Yes. Its four steps lie between, above, between and below the two new thresholds, as they did with the old |
| `NettyMeshTest.aStuckMailboxDropsWhatDoesNotFit` | Yes. Only the way to block the loop has changed |
| `FollowersFeedTest` | One change of source is stricter than two. The test of what a follower feeds is narrower by design, as it now covers only followers without the leader's word |
| The three lease cases of `TurnsTest` | Yes, with the same bounds from the second turn on. The first turn's bound is tested to the microsecond on both sides |
| `Scenario.leaderOf` | Yes. It chooses whom a test kills, so it must be right. After a `FedBy` it goes by `Latest`, which only leaders send, and can be behind a change of leader until a hub's next poll |
| `HostileMessages` | Yes. It adds `KeepUp`, `OnlyKnownFields` and the keys of a map. Every older kind is still drawn, `Hurry` half as often |
| The simulation's `Mover` | Yes. In three seeds of ten, three orders of ten colocate shares, which moves them too. Every share must still come back in the same time. The new draws change what each old seed plays |
