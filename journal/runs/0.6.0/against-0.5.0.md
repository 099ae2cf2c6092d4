# 0.6.0 against 0.5.0 and the first version, on one machine

**Flat out, 0.6.0 is about as fast as 0.5.0, and every goal for `moves` and computed updates is missed. It recovers sooner from a frozen leader, but fails a few calls there, and does much worse under an overload.** Old and new took turns on 32 virtual cores of an AMD EPYC that ran nothing else, with default settings. [round.py](against-0.5.0/round.py) has the commands. No run had a violation.

## Flat out

In the second round, the cores waited for their host for about 400 core-seconds with each version. In the others they waited for 3 to 41.

| | Goal | 0.5.0 (`e442b918`) | `957318381` |
|---|---|---|---|
| `moves`, thousands a second | 250 | 97; 136; 131 | 106; 80; 131 |
| Servers' µs for each | 17 | 51; 32; 35 | 50; 64; 38 |
| `moves --clients 4`, thousands a second | 350 | 149; 155; 162 | 134; 82; 165 |
| `moves --writers 1`, p50 in ms | The best peer's | 1.75; 1.47; 1.22 | 1.24; 3.26; 1.01 |
| `storm`, commits a second | | 468; 199; 503 | 546; 492; 573 |
| `storm --computed`, thousands a second | 100 | 44; 16; 44 | 45; 51; 51 |
| `schedule`, thousands a second | | 31; 17; 31 | 28; 28; 28 |
| Its visible p99, ms | | 43; 56; 32 | **279; 313; 467** |

**The slowest calls of `schedule` have become much slower,** although its median is a little better. We have not found the cause.

## The port

The host was quiet in these rounds. The gate is `peak --scale 0.1 --rate 2.5 --gateways 6 --jvms 3 --fault freeze-server`, under `delayed.sh 1.5`.

| | Goal | 0.5.0 | `0d0d4a772` |
|---|---|---|---|
| A quarter of `peak`: worst p99, ms | 100 | 28; 30; 29 | 33; 34; 34 |
| Mean handoff, ms | | 2.5; 2.5; 2.5 | 3.7; 3.7; 4.1 |
| Servers' cores | | 6.5; 6.3; 6.2 | 5.7; 5.8; 6.0 |
| Clients' cores | | 8.3; 8.5; 8.4 | 6.0; 6.1; 6.2 |
| Under `delayed.sh 1.5`: worst p99, ms | 100 | 91; 68; 119 | 64; 63; 60 |
| Mean handoff, ms | | 7.0; 6.3; 6.9 | 6.4; 5.8; 5.8 |
| The gate: normal after, s | 2 | 4; 3; 4 | 1; 1; 1 |
| Failed calls | 0 | 0; 0; 0 | **13; 12; 71** |
| Worst p99 of the run, s | | 3.6; 5.5; 3.7 | 5.6; 4.6; never |
| Overload: capacity, thousands a second | | 43; 49; 48 | 49; 37; 51 |
| The part of that which still commits | 95% | 97; 92; 92 | **55; 82; 58** |
| Normal after, s | 1 | 1.8; 2.8; 2.9 | **12.9; 10.8; 12.9** |
| The run's p50 until durable, s | | 0.3; 0.3; 0.3 | 3.6; 1.5; 2.4 |

**The rows in bold are regressions, and we have not traced them.** The [new rule for overload](../../decisions/client/refusing-by-the-queue.md) lets calls queue for most of their deadline, which fits the long waits and the slow recovery.
The gate's failed calls were not broken down by class. Its worst p99 of seconds, beside a recovery in one, suggests that a few hot calls wait for the frozen server.

## Why a move costs more than in 0.5.0

Three more rounds of `moves` had a quiet host. Release 0.5.0 made 122, 126 and 132 thousand a second, at 39, 35 and 32 µs. `bcc398273` made 130, 116 and 123, at 37, 44 and 40. These are the threads' percents of a core, summed over the servers.

| | 0.5.0 | `bcc398273` |
|---|---|---|
| The followers' shadows | none | 45; 48; 47 |
| The optimizing compiler | 12; 11; 12 | 25; 28; 24 |
| The history | 97; 37; 37 | 64; 63; 66 |
| The group's threads | 90; 105; 96 | 82; 93; 87 |
| The objects' threads | 91; 97; 97 | 90; 88; 91 |
| The lanes | 75; 78; 77 | 72; 72; 73 |
| Checkpoints | 28; 14; 13 | 8; 10; 9 |
| The client's loop, apart | 71; 76; 75 | 80; 82; 82 |

So the servers' rise is two things that were bought on purpose. The shadows keep a successor warm, and rest once they are warm themselves, which these short runs do not reach. Packing the history saves disk. Neither is a cheap mistake, and we changed nothing.

## What limits each missed goal

The costs are from the third round of the first table. The client's and the lane's rooflines are [estimates](../../decisions/client/cost-of-a-call.md#the-roofline), and the leader's is the prototype's thread.

| Goal | The thread that limits it | Its µs a commit | Its roofline | The goal allows |
|---|---|---|---|---|
| `moves` | The client's loop, 79% busy | 6.0 | 2.7 | 4.0 |
| | Then the lane, 69% busy | 5.3 | 4.8 | 4.0 |
| `moves --clients 4` | The leader's, 85% busy | 5.1 | 2.8 | 2.9 |
| `storm --computed` | The leader's, 85% busy | 16.7 | Not computed | 10 |

No one thread holds the servers' 38 µs, of which the goal allows 17 and the prototype takes 10. The objects' threads take 7.0, the group's 6.4, the lanes 5.6, the history 5.0, the shadows 3.4 and the log 3.1.

## Against the first version

| | 0.1.0 (`80a1860`) | `a3e8d30a7` |
|---|---|---|
| `moves`, thousands a second | 14; 47; 56 | 118; 128; 130 |
| Servers' µs for each | 354; 129; 111 | 43; 40; 39 |
| `moves --writers 1`, p50 in ms until durable | 1.37; 1.45; 1.00 | 0.89; 1.05; 1.00 |
| Until confirmed | 2.72; 2.80; 2.08 | 0.92; 1.10; 1.05 |
| `storm`, commits a second | 402; 451; 484 | 528; 571; 646 |
| A quarter of `peak`, commits a second, of 16,500 | 973; 2,673; 12,080 | 16,441; 16,506; 16,517 |
| Its worst p99, ms | never, thrice | 36; 33; 33 |
| Its servers' cores | 10.1; 11.3; 10.6 | 6.1; 5.7; 5.9 |

## The first work on speed

**On one machine it gained nothing that three runs can show, and the servers cost a little more.** Release 0.5.0 (`e442b918`) and `df40eb2d5` took turns on 32 cores of an AMD EPYC, with default settings. No run had a violation. The host withheld much time in the second run of the new code, and some in the third of the old.

| `hawser bench`, with its seconds of warm-up and duration | Goal | 0.5.0 | `df40eb2d5` |
|---|---|---|---|
| `moves` (12, 8), thousands a second | 250 | 120; 128; 108 | 95; 126; 120 |
| Servers' µs for each | 17 | 43; 34; 43 | 58; 44; 47 |
| `moves --writers 1` (8, 4), p50 in ms | The best peer's | 1.10; 1.26; 1.54 | 1.62; 1.44; 1.29 |
| `storm --computed` (8, 5), thousands a second | 100 | 42; 43; 42 | 46; 27; 45 |

The new code pays for keeping a connection's writes in order, which cost `moves` 13% in a trial, and for packing the history. These short runs also lie within the first 90 s, in which each follower's shadow takes about a third of a core. We did not separate the three.

## The second work on speed

`79dd86aae` and `b02c5132b` took turns in the same way. **A lone commit and computed updates gained a fifth, and `moves` nothing that three runs can show.** The port's gains came from turns, copies and checkpoints, which `moves` hardly has.

| | Goal | `79dd86aae` | `b02c5132b` |
|---|---|---|---|
| `moves` (12, 8), thousands a second | 250 | 99; 128; 120 | 116; 115; 125 |
| Servers' µs for each | 17 | 57; 43; 47 | 43; 44; 39 |
| `moves --clients 4` (12, 6), thousands a second | 350 | 155; 157; 151 | 160; 159; 161 |
| `moves --writers 1` (8, 4), p50 in ms | The best peer's | 1.19; 1.16; 1.35 | 0.96; 0.96; 0.92 |
| `storm --computed` (8, 5), thousands a second | 100 | 48; 48; 46 | 56; 55; 58 |
