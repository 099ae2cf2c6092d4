# Why a planned restart cost as much as a crash

**Status: current.**

## The problem

Under heavy load, a rolling restart stalled commits for a second or more, and [the drill](../../runs/0.2.0/operator-drill.md) once failed 424 transactions in one. Raft's hand-over is four round trips and as many fsyncs.

## Measuring it

`bench peak --scale 0.015 --secure --fault restart-servers`, which we added for this: 1,000 commits a second on three servers, with their data in memory. Servers and clients shared six cores, and those were **saturated throughout**:
under 5% idle, with a third of the time in the JVMs' optimising compilers, which never caught up in these runs. The rest of the machine was overloaded. A temporary line in the driver wrote down every transaction's start and length,
and we laid that beside the servers' logs. One run each, so small differences mean nothing.

| | Before | Clients move first | And a warm-up | And compilers at nice 8 |
|---|---|---|---|---|
| Failed | 19 | 0 | 0 | 0 |
| Longest stall of a view | 3,925 ms | 918 | 508 | 743 |
| Longest time without a commit | 287 ms | 649 | 69 | 151 |
| p99 of the whole run | 2,671 ms | 553 | 303 | 328 |
| p95 of what started as a restarted server took its first lead | 431, 388 | 363, 822, 884 | 69, 101, 65 | 83, 335, 144 |

The first run was shorter, and ended before its third server had its leads back. The usual p95 between these events was 50 to 150 ms.

With time to spare and warm code, as when a frozen server has woken and takes its leads back, the p95 was 37 ms against a usual 20 to 35. In the simulation, where computing is free, no writer waits 60 ms in a whole rolling restart (`HandOverTest`).

## What we found

**1. The longest stalls were no hand-overs of the lead.** A stopping gateway sent all its processes away at once. Half went to the server that had been restarted just before. That had had no sessions, so it held no shares,
and those processes saw nothing for 3 s while it copied them. Every rolling restart does this, from its second server on.

Now the gateway gives notice (`Closing`), to a few processes at a time, and goes on serving. The process asks its next gateway for a shortcut's session, which makes that copy the shares and says when it has them. Then it moves, at the cost of one
new connection. We also thought of the stopping gateway telling its peers what to copy, which needs no change in clients. But it does not know where they will go, so every gateway, those on the stores included, would copy everything.

**2. A new leader's first 400 ms went to the JVM's linker.** With `-Xlog:class+load`, a restarted server loaded about 160 classes and lambdas between the request to take over and its first answers, one after another on the group's thread.
[returning-servers](returning-servers.md#wrong-guesses) had dismissed cold code, as there it hid behind larger causes. Loading classes ahead would not do, since most of these are lambdas, which are linked only when they are first reached.

Now a starting server runs three toy servers on one thread and in memory. They commit about 240 transactions, take turns, and hand over. It is too little for the optimising compiler, so that still learns from real load.
It only has to be done before the lead comes back, 5 s after the start at the earliest.

**3. A new server cost some groups two hand-overs.** The planner might move the leader's own replica, and then move the lead again. Among equal moves it now takes a follower's. We did not measure this.

## What did not help, and wrong guesses

- **Lowering the compilers' priority** (`-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=8`) gained nothing that we could see. Code then stays slow for longer.
- **Finding the leader, resending, resuming the feed, asking for turns again** were our first suspects. All are set off by the new leader's first announcement, and none waits for a timer. We changed nothing there.

## What is left

While processes move on saturated cores, the p95 is 300 to 500 ms for a second or two. The next gateway is copying shares, checking tokens and shaking hands in code that is not yet compiled. We did not take that apart.

A restarted server that takes its leads back on saturated cores can still be too slow for a few seconds: one of [the drill's](../../runs/0.2.0/operator-drill.md#the-third-drill) rolling restarts had 147 transactions refused.
Such [a spell](../client/slow-spells.md) now costs only time, if it is over in 5 s.

The TypeScript client leaves as before, without preparing its next gateway. Processes did not return to a restarted gateway until [later](../gateway/even-gateways.md). None of this has been measured across machines.

## The lead goes first

A stopping server drained its gateway and then handed over. But a draining gateway ends its shortcuts at once, so a hot key went the long way until the last process had moved, which is 0.3 s on a store with only shortcuts and 2 s on one with processes. Now the data groups are handed over first.
In `FailoverTest`, with three seeds, a stop cost a hot key 84, 92 and 70 of its commits, at 570 a second, and now costs 38, 48 and 41.

Our first version handed over at once. When all servers were stopped together, it elected one that was stopping too, and `LateWitnessTest` saw the needless term in the directory. So a leader waits for one and a half heartbeats, and its stop takes 0.35 s longer.

## No append waits for a handshake

A loop that is over 60% busy has another thread write for it, on connections of that thread's own. Those were dialled at the first such message, which waited for the handshake with all behind it. A successor first needs them a quarter of a second after its election, with a backlog, while twenty gateways dial it too. So does a follower that has to feed all gateways. The loop now writes by itself until the other connection is up. We found this by reading, and `NettyMeshTest` shows it, but we have not timed it.

## A successor freezes no share

An attempt whose snapshot is older than the term makes the leader look for keys of another type in its collection. That read a range of the decided share, which forks the share, and the next write to each of its pages then copies that. A backlog does so to all shares at once. With 400 small shares, the look-ups took 3% of the successor's thread in its first 1.5 s, and the copies 6% of its objects' thread. The port's shares have five times the pages. The look-up now reads the applied share, since the term's own writes are noted anyway.

## Hubs leave a frozen leader alone

A leader that freezes still counts as a fit follower when its successor is elected, as only two of its heartbeats have been missed. So half of the hubs asked it for their feed, and had their votes sent by way of it, until its trial had failed. That took 30 ms in the simulation. It takes twice the time of the successor's first answer, and so longer behind a backlog. Hubs now pass over a leader that has fallen silent.

We found that only because a test of the next change passed without it. The failed trial had made hubs distrust that server for ten seconds, which happened to cover its return. A leader that wakes says at first that it is fit, so hubs now prefer any follower that has been up for five seconds.

## Losing a leader, for comparison

`--fault freeze-server` at the same size: a view stalled for 828 ms at most, commits for 452, all was normal after 0.9 s, and nothing failed. Another run, at `--scale 0.02`, lost half its cores to other work and was
refusing transactions before the freeze. It stalled for 3.7 s, and was normal after 5.3.
