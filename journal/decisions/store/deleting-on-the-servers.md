# Deleting what did not pay on the servers

**Status: current.**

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
| Prefetch | Walked several trees side by side to hide cache misses | Nothing end to end | [cache-misses](../kernel/cache-misses.md) |
| The porter, and favouring a server | Wrote a leader's packets from a second thread, and in a chosen order | No measured effect across machines | [leaders-writes](leaders-writes.md) |
| Owed ranks | Believed a rank of over five minutes from a session that had waited with it | Only in a simulation with the five minutes cut to a second | [kept-places](kept-places.md) |

That removed 2,229 lines and added 126. [deleting-in-the-client](../client/deleting-in-the-client.md) has the client's part.

Two things behave worse now, and we accept both:

- If a gateway dies between sending two parts of a commit, the prepared part holds its shares' views for up to 600 ms, and the commit then aborts. With relays it committed within about 20 ms.
  The two tests of that went with the mechanism. The same 30 interruptions are still tested, and a new story bounds the wait.
- Writers that have all waited for one key for over five minutes are ranked by their latest request.

**One thing that we nearly lost by accident.** The first question for a late vote was sent together with the relay, so deleting relays would have put it off from 15 ms to 100. It now has a line of its own.

## What it cost


Three builds took turns on one quiet machine of 32 virtual cores, three times each, always in the same order: 0.2.0 (`1817023`), then `a7f17a5`, then `a71663a`.
`a71663a` has the deletions and the safety core, but none of the redesigns. `a7f17a5` is the redesign half done: it also has the new shortcuts, filtered feeds, flow control and the client's new admission and mapping.
The runs were short, with 10 s measured for `storm`, 18 for `peak`, 8 for `moves` and 5 for one writer. None had a violation. Each cell has the runs in order, with the median in bold.

| With a round trip of 1.5 ms | 0.2.0 | `a71663a` | `a7f17a5` |
|---|---|---|---|
| `storm`: handoff, ms | 5.52; 4.69; **5.21** | 5.96; **5.36**; 5.12 | 5.05; **5.58**; 5.60 |
| `peak --scale 0.25`: the worst ordinary class, visible, p99, ms | 82; 73; **80** | 103; 58; **59** | 326; 147; **151** |
| The header, visible, p99, ms | 6,128; 467; **975** | 7,209; 151; **216** | never, in all three |
| Unfinished | 2; 0; 0 | 4; 0; 0 | 47; 27; 191 |
| The floor during `peak`, ms | not measured | 6.5; 5.6; 5.7 | 7.9; 6.2; 7.6 |
| Drivers' cores during `peak` | 9.0; 8.8; 8.5 | 10.3; 9.0; 9.0 | 10.9; 11.1; 10.3 |

| With no delay, on 16 cores | 0.2.0 | `a71663a` |
|---|---|---|
| One writer: p50 until durable, ms | 0.73; 0.69; **0.72** | 1.63; 1.18; **1.28** |
| `moves`, commits a second | 106,400; **103,400**; 102,400 | 79,800; **93,800**; 101,700 |

**With realistic delays the deletions cost nothing that these runs can show.** `storm`'s handoff is 3% longer, which is within the spread, and the ordinary p99 is no worse.
Without delays, a lone commit takes 78% longer, which is more than the 1.05 ms that PostgreSQL took in earlier runs on such a machine, and `moves` loses 9%.

**`a7f17a5` missed the bound of 10% on `peak`**: its ordinary p99 was nearly twice 0.2.0's, and its drivers took a fifth more processor time. These runs do not say which change did that.

An earlier series, of 0.2.0 against `e50da29`, is void for `peak`, as both collapsed under a fault of the [delay line](../verify/instruments.md#delays-on-one-machine). Its handoffs in `storm` were 5.80, 5.54 and 5.73 ms, against 5.85, 5.56 and 5.91.

To repeat:

    verify/bench/scripts/delayed.sh 1.5 ./hawser bench storm --warmup 10s --duration 10s
    verify/bench/scripts/delayed.sh 1.5 ./hawser bench peak --scale 0.25 --jvms 2 --warmup 22s --duration 18s
    taskset -c 16-31 ./hawser bench moves --writers 1 --warmup 8s --duration 5s
    taskset -c 16-31 ./hawser bench moves --writers 2048 --duration 8s

## After the redesign

We compared `7902ffb1`, which has nearly all of 0.3.0, with 0.2.0 in three alternated pairs on one machine of 32 cores. Each cell has the runs in order, with the median in bold. None had a violation.

| | 0.2.0 | `7902ffb1` |
|---|---|---|
| Round trip of 1.5 ms: `storm`'s handoff, ms | 4.87; 4.58; **4.76** | 4.95; **5.00**; 5.07 |
| The same, `peak --scale 0.25`: the worst ordinary p99, ms | 120; **84.5**; 62.2 | 65.0; **71.7**; 120 |
| Its header's p99, ms | never; **never**; 2,785 | 274; **315**; 2,007 |
| Core-seconds for which those runs waited for the host | 371; **184**; 104 | 18; **96**; 133 |
| No delay: `moves`, commits a second | 111,287; 116,063; **114,867** | 86,457; 83,653; **85,013** |
| One writer, p50 to confirmation, ms | 0.66; **0.68**; 0.75 | 1.45; **1.50**; 1.67 |

By the medians, both the handoff and the ordinary p99 are within 10% of 0.2.0's or better. But the host was busy during `peak`, and took more from the old code. In the two runs that waited about equally, the new ordinary p99 is 15% higher.

`moves` has lost 26%, of which the deletions explain 9. We have not looked for the rest. The client's records of what it has read, which keep unknown fields with their object, are one suspect.
