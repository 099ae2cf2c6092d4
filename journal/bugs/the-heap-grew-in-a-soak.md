# The heap grew by 14% in a soak

Reports: K38. Harm: broken promise. State: not reproduced.

**Found by** [forty minutes of `peak`](../one-log/moves.md#forty-minutes-of-heap).

**For users.** The servers' heaps once grew by 14% in forty minutes under load; we found no leak, but have not run for hours.

**That run's samples** show no steady growth. Their sum was 1,986 MiB in minute 10 and 2,049 in minute 36. Nearly all of the rest came at once, in minute 38 and on the gateways, when the machine was starved. Two of them then grew to the size of the third, as they would if processes had [scattered](a-cut-scatters-processes.md) and all three had copied every share.

**A new run** made 2,998 commits a second for 16 minutes on five cores, with `--scale 0.01 --rate 5 --writers 4 --gateways 1`. Each store's live heap swung between 57 and 86 MiB with its log, and had no trend. The gateway's rose from 35.8 to 37.7 MiB. That was in a constant number of byte arrays, and is under a byte for each commit. We did not find out which arrays those are. No class's count of objects followed the commits.
