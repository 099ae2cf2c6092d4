# Who watches whom

**Status: current.** It adds to [silence](silence.md). The goal is only partly met: the cost is flat in the number of gateways, and still grows with the stores.

## The problem

Every server sent every other a heartbeat five times a second, and its list of mailboxes once. The mesh answered each. Idle clusters of 14, 28, 56 and 92 servers made 450, 840, 1,570 and 1,930 socket writes a second for each server, and the last took 6.8 cores.
The goal was 500, at any size. The floor is what a gateway needs to notice a lost leader: about ten packets a second each way with each store that it uses.

## What was built

**Servers that are only gateways send each other nothing.** Each has one store as its *relay*, chosen by its id, which adds all gateways' heartbeats to its own. What they still send each other, such as reports and held revocations, goes by way of the relay, since nobody watches the direct path.

**Any doubt brings the old behaviour back.** A gateway asks another for its own heartbeats if the relay has had no news of it for 0.6 s, or a store misses it. It asks all of them if it has not heard some store for 0.6 s, or a store misses it. The answer comes at once, so it knows its ways round by 0.8 s, when it needs them.
So while a store is dead and not removed, the gateways talk as much as before.

**A quiet connection is answered every 0.4 s, and not every 0.1.** The answer says that the next may be late, and the sender adds that to its patience. Otherwise a server that stood still for 0.6 s would lose its connections.
A quiet connection that dies silently is therefore made anew after 1.3 s and not 1.0. No failover waits for that, since the way round is taken at 0.8 s, and a busy connection is answered as before.

**Lists of mailboxes go out every 20 s,** and every second for five seconds after a mailbox or a connection has come or gone. **Only 16 gateways answer pings,** and **heartbeats leave with the tick's other messages.**

## Why no promise is weaker

**Witnesses.** Only stores and leaders speak to witnesses, and they still speak to every server directly, as often as before. A restarted store still asks everybody. Nothing was changed, so there is no new trap.

**Revocations** rest on two rules. A gateway takes a feed only from a server whose version of the directory would show, and it serves no token while a version is overdue.

1. Feeds come from stores, and every gateway still hears every store directly. A store that it does not hear counts only if there is a way round, and a gateway is a way round only while its own heartbeats come directly. So the third server's version shows, as before.
2. A passed-on heartbeat counts towards arrears as a direct one does. It has a version of its relay's history, or it would not be passed on, and the relay's own heartbeat shows that version a moment later. A gateway of another history is therefore met directly.
3. A held revocation is sent to everybody twice a second by everybody who holds it, the stores included. `revoke` counts only the gateways whose reports it gets.

A gateway learns of another gateway's death up to 0.2 s later than before. Stores, which decide on leaders and leases, do not.

The traps whose names have `gateway-news` plant three mistakes: a gateway in doubt watches nobody, passed-on versions are not noted, and messages take the path that nobody watches. `UnwatchedGatewaysTest` catches each.

## Measurements

[idle.py](who-watches-whom/idle.py) counts the packets with data, for each server and second, with one idle process at each gateway. Each figure is one run on three cores of a busy machine. The empty feeds vary by about a sixth between runs.

| Stores, gateways, groups | Before | Relays and the mesh | And the pings and the tick, as shipped | And hubs in step |
|---|---|---|---|---|
| 3, 20, 2 | 546 | 230 | 266 | |
| 3, 40, 2 | | | 275 | 169 |
| 6, 40, 4 | | 410 | 392 | 294, without the pings' change |

With 23 servers, the packets between gateways fell from 5,012 a second to 76, and the mesh's other answers from 2,300 to 921. The pings' change saves 830 a second with 46 servers. The tick's gain is lost in the noise.
A cluster of 92 did not get ready on three cores in three tries, one of them with the old code. By the count for each pair it would make about 750, and about 520 with hubs in step.

## What stands in the way

A store and a gateway still exchange 63 packets a second. By their periods, about 15 are empty feeds, 10 witnesses, 8 announcements and 10 heartbeats, and 13 are the mesh's answers.

- **The empty feeds** go with [hubs-in-step.patch](../store/one-log/hubs-in-step.patch). It is still not applied. With its timing, one call in `HotKeyBacklogTest.anOverloadIsRefusedFairlyAndDoesNotWaitOutItsDeadline` ends as a conflict and not as an overload. That was not traced.
- **A gateway still watches all stores.** Since [leaders run the time rounds](leaders-rounds.md) it need not: the relay could pass on the heartbeats of the stores that it does not use, and the announcements of their groups. That is not built.
- **Witnesses would then hear later.** A gateway that got a store's sequence number from a relay would lack its last 300 ms, and not 100. That needs a decision on the promise, and was not made here.
- The relays' bytes still grow with the square of the gateways. With 80, each gets about 20 KB a second.
