# The first work on speed, against 0.5.0 on one machine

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
