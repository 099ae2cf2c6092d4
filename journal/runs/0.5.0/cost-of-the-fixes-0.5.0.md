# What the fixes after 0.4.0 cost in speed

Commits 16383144 and 2b4a3303 ran in turn on 32 cores, three times each, with default settings. Nothing was tuned. In the first run of 0.4.0 the host withheld much processor time, and `peak` did not end within 110 s.

| `hawser bench`, with its seconds of warm-up and duration | Figure | 16383144 | 2b4a3303 |
|---|---|---|---|
| `moves` (12, 8) | Thousands a second | 51; 138; 138 | 129; 137; 128 |
| `moves --writers 1` (10, 5) | p50 until confirmed, ms | 4.45; 1.00; 1.06 | 0.85; 0.86; 1.06 |
| `peak --scale 0.25 --gateways 3` (15, 12) | Worst p99, ms | none; 30.2; 28.8 | 27.8; 29.8; 28.4 |
| | Servers' cores | none; 5.9; 6.5 | 5.7; 6.1; 6.2 |

The median of `moves` is 6% lower, and the other figures are alike. No run had a violation. The later bounds on large frames and answers, and writes to shares that are not open, were not measured.

## With the later fixes

Commit 59699d63 was measured in the same way.

| `hawser bench` | Figure | 16383144 | 59699d63 |
|---|---|---|---|
| `moves` | Thousands a second | 123; 147; 150 | 133; 141; 140 |
| `moves --writers 1` | p50 until confirmed, ms | 0.88; 0.89; 0.98 | 0.87; 0.88; 1.08 |
| `peak --scale 0.25 --gateways 3` | Worst p99, ms | 30.6; 30.8; 28.8 | 28.4; 31.6; 29.3 |
| | Servers' cores | 6.5; 5.6; 5.9 | 6.2; 5.8; 6.7 |

The median of `moves` is 5% lower, and within the range of 0.4.0. No run had a violation. Commits that only read, and commits across groups, were not measured by themselves.

## With version 10

Commit 91eca79b was measured in the same way.

| `hawser bench` | Figure | 16383144 | 91eca79b |
|---|---|---|---|
| `moves` | Thousands a second | 101; 128; 141 | 118; 116; 123 |
| `moves --writers 1` | p50 until confirmed, ms | 1.27; 1.26; 1.05 | 1.17; 1.46; 1.09 |
| `peak --scale 0.25 --gateways 3` | Worst p99, ms | 32.4; 29.8; 28.4 | 28.9; 29.4; 85.5 |
| | Servers' cores | 7.1; 6.7; 6.3 | 6.1; 5.9; 6.6 |

The median of `moves` is 7% lower, and within the range of 0.4.0. The host withheld most processor time in the first run of 0.4.0 and in the last of 91eca79b. No run had a violation. Puts over HTTP and TypeScript's appends were not measured.
