# How can the promises be checked without knowing the implementation?

The simulation and the torture runs share a checker, and were written by people who knew the protocol. A promise that they
misread would be misread in both. The audit was written from the documents alone; [verification.md](../docs/verification.md) has its results.

## Replay, not inference

A black-box checker usually infers the order of commits from the values read, which confines the workload to lists that only grow.
Hawser's API claims more: each commit and snapshot reports a time, and a snapshot holds *exactly* the commits up to its own. So the judge
takes the system at its word, replays the commits in that order on a model, and compares every read. Any operation that the model can
perform may then be in the workload: deletes, scans, guards, bounds, list moves. Inference was not built, since the other checker does that.

Times alone do not show strictness, because unrelated commits may be timed against real time. So the judge also looks for a cycle
among conflicts and the clients' clock. Adds to a counter commute, and get no edges among themselves.

## Making promise 8 able to fail

Wiping one server of a healthy three proves little, as the other two outvote it. The audit lets one replica fall behind, wipes a second,
and cuts off the third. The only majority is then one that lacks confirmed commits, and any commit in the next 8 s is a breach.

## Where the judge was wrong

The first run, of 14,800 commits, reported a stale read-only commit. It had read a list after another process's confirmed move in that
list, on a snapshot from before the move. But the element was gone, so the move did nothing and either order explains the read. A write that
changes nothing now counts as a read.

The same run had watchers told of a commit at time 68,990,973 that resolved to 60,497,563. That was real: it had been parked. The design
allows it and the Javadoc did not, so the judge allows a time that is over a second later, and reports how often.

## What it found at first

No breach of safety in five runs. One of availability, in three of them: a client refuses at once after a second gateway fails it,
though others answer.

## Making the clients take shortcuts

When shortcuts came, the audit passed without ever taking one. Its clients, like torture's, keep to their proxies' addresses, and a shortcut goes to the address that a server advertises.
Letting them go round the proxies would have made every cut a lie. So under `--rush` servers advertise a name, and each client's hosts file gives that name a loopback address of its own, where its
proxies listen. The proxies count the shortcuts' hellos, and the judge counts the seconds in which the header was hot, since on a starved machine it never is: one run had 0 of each, and passed.

The judge was wrong once more. It knew a parked commit by a time over a second later than its own. But a group that votes only on its return from an outage makes the commit's own time late too: one was told
39 ms after it, having begun 11 s before. Such a commit now needs a snapshot that showed a doubt in a share that it writes. That leaves a commit whose doubt nobody looked at, which the judge still flags.
We left it so, as excusing every commit that spans an outage would hide a wrong time just where one is likeliest.

## The runs before the last fixes

The machine was busy, at loads of 30 to 130 on 32 cores. All but the two marked *plain* had `--rush`.

| Code | Run | Commits | Shortcuts | Result |
|---|---|---|---|---|
| `707f06f` | seed 21, six kinds of fault | 39,735 | 249 | **5 refusals** by a gateway that was cut off |
| | seed 22, 5 servers | 64,096 | 467 | **A frozen client died**, at the moment that the shell which had started the run ended. A frozen `sleep` died of SIGHUP in the same way. Clients had no more faults after it |
| | seed 23, plain, 5 replicas, TLS, 400 writers | 28,238 | | kept |
| | seed 24, only cuts | 49,412 | 316 | kept |
| | torture, plain, seed 21 | 23,364 | | no anomaly |
| `f348c70` | seed 22, 5 servers | 30,248 | 152 | **A watcher's time was flagged**: the judge's mistake above |
| | seed 25, 5 replicas, TLS | 31,810 | | **17 calls on the header failed**, on starved cores. The client also logged a stack trace, for a name's look-up that ended after its loop had shut down |
| | seed 21, cuts, kills, freezes and restarts | 55,462 | 192 | **1 call on the header was refused** as overloaded |
| | seed 26 | 5,239 | 0 | kept, but never hot |
| `be36e48` | seed 27, 5 servers, stranded groups | 134,255 | 418 | kept |
