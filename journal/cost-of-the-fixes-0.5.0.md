# What the fixes after 0.4.0 cost in speed

Commits 16383144 and 2b4a3303 ran in turn on 32 cores, three times each, with default settings. Nothing was tuned. In the first run of 0.4.0 the host withheld much processor time, and `peak` did not end within 110 s.

| `hawser bench`, with its seconds of warm-up and duration | Figure | 16383144 | 2b4a3303 |
|---|---|---|---|
| `moves` (12, 8) | Thousands a second | 51; 138; 138 | 129; 137; 128 |
| `moves --writers 1` (10, 5) | p50 until confirmed, ms | 4.45; 1.00; 1.06 | 0.85; 0.86; 1.06 |
| `peak --scale 0.25 --gateways 3` (15, 12) | Worst p99, ms | none; 30.2; 28.8 | 27.8; 29.8; 28.4 |
| | Servers' cores | none; 5.9; 6.5 | 5.7; 6.1; 6.2 |

The median of `moves` is 6% lower, and the other figures are alike. No run had a violation. The later bounds on large frames and answers, and writes to shares that are not open, were not measured.
