# Trying the new calls, turns and gateways

Somebody who wrote none of them read the changes from `79dd86aa` to `b0e39ff6` in both clients' calls, in turns and in the gateways, and tried them. **No commit was lost or doubled, and no view went back or was torn.** Reading found two bugs, which are fixed: [inherited thread-locals](../../bugs/a-lent-thread-shows-its-starters-thread-locals.md), and [a conflict that was called an overload](../../bugs/an-old-slow-spell-hides-a-conflict.md). [The changed tests](../../changed-tests/second-reading-of-calls-turns-and-gateways.md) have their own page.

The machine's 32 cores had a load of 85 to 190, so these runs say nothing of speed. A hot key passed 5 to 115 times a second, and `79dd86aa` did no better in one calm run beside the new build.

## The lent loop

Five connections shared two loops against a real server, with epoll and with NIO, on Java 17 and 25. One body or callback in 25 to 40 misbehaved. It slept or spun for about the stand-in's patience, interrupted its thread at once or later, threw an `Error`, or blocked on a call of its own or another connection. Callbacks also connected, and closed their own connection.

In four runs, the stored sum equalled the 30,925 commits that were told. About a quarter of all callbacks ran on a lent thread, with the right class loader. No watcher overlapped itself, `close` never waited out a limit, and no thread was left. Pauses of 5 s struck two such programs in the same seconds, so they were the server's or the machine's. One of 9 s in an earlier run was not traced.

Spring's transactions and virtual threads were not run.

## Hot keys through faults

The load and the judge are those of [the last check](checking-the-promises-12.md). Twelve Java connections and one of TypeScript also rewrote a few hot keys. Half of the Java ones held three shares, two had bodies of 12 and 80 ms, and every run of their bodies recorded what it saw.

| Build | Groups | Faults | Commits | Broken promises |
|---|---|---|---|---|
| `ccccc72e` | 3 | The leader lost power, handed over, froze, was cut off and was killed. A move, a hung disk, a paused client, and all power lost | 105,911 | None |
| 0.5.0 to `ccccc72e` | 1 | One server at a time, with handovers and a killed leader between. Clients of both releases | 158,888 | None |
| `917f8712`, whose hubs link entries | 3 | Power, moves, handovers, a frozen and a wiped follower, a cut and a stop. Shares were opened and closed | 85,414 | None, but see below |
| The same | 1 | Power, handovers, frozen, hung and cut servers, and all power lost | 58,482 | None, but see below |
| With both fixes | 3 | Power, a move, handovers, a frozen leader | 31,569 | None |

In two runs the judge first reported a commit that nobody had been told of. Each time it was the TypeScript writer's very last call, for which our program did not wait before it ended. With that call added from the feed, the records passed. The last run waited for it.

The slow writers committed in every run. Their calls took 1.1 to 2.5 times as long as the others'. In the most starved runs, a few calls of quick and slow writers alike ran out of time.

## Other trials

| We tried | Result |
|---|---|
| The scenario `rolling-upgrade`, seed 2, in which no call may fail | Passed |
| The scenario `hot`, seed 1, with three groups | Passed, but with only 809 commits, as its stores were mostly down |
| Lent messages of up to 262,140 bytes over TLS 1.2 and 1.3, into a full socket | Whole and in order. They are now in `LentMessagesOverTlsTest` |
| Seeds 7101 to 7350, with a gateway patched to call every process with a share dear to move | None failed |

## What was only read

The gateway's `Pacer` and `Flights`, the leader's `TurnClaims` and the rule for refusing ran under these loads, and had no trial of their own. Two things are as designed, and may matter later:

- A shortcut's frame now has its own copy of its entries, which no budget counts. It is bounded by the 24 MB that a hub keeps of a group, for each shortcut that is that far behind. It has since been counted among the old copies, and a shortcut that finds no room there hands its turn to the main session.
- A process behind a balancer is sent no `Fallbacks`, so it never hears that it is dear to move, and leaves a silent gateway after 0.4 s.
