# One rig for real faults

**Status: current.**

## The problem

Torture and audit each had their own proxy, diary, rule for zones, way to give orders and way to run a client. Their judges are independent, which has found bugs. But a proxy that is written twice
finds nothing more, and a new kind of fault had to be built twice. The server's distribution also carried all the checking tools.

## What we did

`verify/rig` holds the means: `Network` and `Proxy`, `Fleet`, `ClientProcess`, `Operator`, `Zones`, `Diary` and `Waits`. Each tool keeps its load, its judge, and the choice of which faults strike when,
as one schedule for both would have changed both tests. Where the two differed, we kept the stricter:

| | Kept | So this changed |
|---|---|---|
| Proxy | Torture's, where a cut holds back the start of a connection too | In the audit, a client or server that is cut off no longer learns that its peer is dead. A cut heals at once, and not within 10 ms. |
| Zones | The audit's rule | Torture goes by the zones that were configured, not those in the status, and checks where replicas are as well as where they are wanted. |
| Killing all servers | Torture's, which sends all signals before it waits for any | The audit used a thread for each. |
| Status | Torture's, which reads it into the server's own records | The audit read the JSON by its fields' names, so it would have noticed a renamed field. It still writes its orders by hand. |

The audit now also leaves a `diary.txt`, with times of day. No limit, duration, seed or workload changed.

**What a second reader found weaker,** and put back:

- The audit no longer noticed a renamed field of the status. `StatusFields` now holds each status against the names that the audit used to read.
- Holding back new connections is harder on a caller, but the audit had lost two things that its own proxy did: a callee got connections that stayed silent, and links healed at different moments, so held bytes overtook each other.
  Its network is now *ragged*: every other connection is made at once, and links heal in a random order over 10 ms. Torture's is unchanged.
- Freezing a client that had ended used to throw, in the audit and in `SlowSubscriberTest`, and had become silent. It throws again.
- Without zones, torture used to demand that each group is wanted on some server, and had come to demand nothing. It demands that again.

Sending the signals together is no weaker than a thread for each, and with zones the audit's rule demands all that torture's did.

**The drill stays apart.** It is a shell script that types the guide's own commands into machines with systemd. It has no proxy, diary or client of its own to share, and going through Java would lose what it is for.

`verify/tools` adds the demo and the tools to the `hawser` command, so `cli` and the server's distribution no longer depend on them. The demo tells the story of a small `peak`, so `examples/demo` uses the benchmark rather than a copy of it.

## A port that was taken

The first torture run on the new rig failed after five minutes, on a machine where many clusters ran at once. While a server was down, another process had taken its monitor's port, and it could not start again.
`FreePorts` chose ports that were free at that moment, and nothing kept them. It now reserves each against other JVMs that use it, with a lock on one byte of a shared file.

## Elections in `LargeTransactionTest`

The test commits 18 MB on three servers and demands that no election happens. It had failed on four busy cores. We ran it pinned to two cores, with three variants side by side.
The cells count the runs that saw an election.

| | Cores nearly idle | Load of 73 to 127 on 32 cores | Three spinning processes on each core |
|---|---|---|---|
| As it was | 0 of 4 | 7 of 12 | 4 of 10 |
| A repeated part is not logged again | 0 of 4 | 5 of 12 | 8 of 10 |
| That, and appends of 512 KB in place of 2 MB | | 7 of 12 | |
| That, and no proxies between the servers | 0 of 4 | | 8 of 10 |

So two cores are enough, and cores that others keep busy are not. In a failing run, samples of the stacks showed each server's one store thread getting about a tenth of a core, and spending it on copying and decoding the
large parts. That thread also sends and reads the beats, and 450 ms of silence is then only about 45 ms of work. No JVM paused for over 100 ms.

The samples also showed a leader replicating its 6 MB a second time, because the gateway had repeated the part. A leader now answers such a repeat with the vote that it has (`RepeatedPartTest`).
That is less work, but it did not prevent the elections, and neither did our other two guesses. The test is unchanged. What is left to try is beats that do not share a thread and a connection with the entries, though a leader whose thread hangs must still fall silent.
That was done later, in [busy-replicas](../replication/busy-replicas.md).
