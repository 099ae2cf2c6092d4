# What the fixes and the generated codecs cost

Old and new ran in turn on a machine of 32 virtual cores that ran nothing else. Its host had other tenants, so each run is shown with the seconds for which its cores waited for the host. The runs had 15 s of warm-up and 15 s of measuring, which is too short for the manual's figures.

## 0.5.0 against 59bf40dff

| Round | `moves` a second, old | New | A quarter of `peak`, worst p99 in ms, old | New | Waited, old | New |
|---|---|---|---|---|---|---|
| 1 | 103,000 | 109,000 | 103 | never, with 99,678 calls unfinished | 314 | 890 |
| 2 | 87,000 | 111,000 | 528 | 518 | 329 | 152 |
| 3 | 140,000 | 124,000 | 28 | 32 | 10 | 3 |

No run had a violation. Only the third round was quiet, and there `moves` lost a ninth. The attempts for each commit rose from 1.096 to 1.108 in every round, which comes from the order of overlapping writes. The collapse fell into the run that the host starved most. We did not see whether 0.5.0 survives as much.

## The codecs alone, 79028d15 against dc90cd70

| Round | `moves` a second, by hand | Generated | Waited, by hand | Generated |
|---|---|---|---|---|
| 1 | 50,800 | 50,800 | 255 | 196 |
| 2 | 47,900 | 83,000 | 170 | 151 |
| 3 | 88,900 | 83,600 | 63 | 62 |
| 4 | 83,000 | 78,400 | 71 | 82 |

The host was busy throughout. The two calmest pairs each lost 6%, which is inside the old code's range, so this neither shows a cost nor rules one out.
