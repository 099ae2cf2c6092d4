# The heap grew by 14% in a soak

Reports: K38. Harm: broken promise. State: not reproduced.

**Found by** [forty minutes of `peak`](../decisions/client/one-log-moves.md#forty-minutes-of-heap).

**For users.** The servers' heaps once grew by 14% in forty minutes at full load; two runs of an hour at lower rates showed no steady leak that explains it.

**That run's samples** show no steady growth. Their sum was 1,986 MiB in minute 10 and 2,049 in minute 36. Nearly all of the rest came at once, in minute 38 and on the gateways, when the machine was starved. Two of them then grew to the size of the third, as they would if processes had [scattered](a-cut-scatters-processes.md) and all three had copied every share.

**A new run** made 2,998 commits a second for 16 minutes on five cores, with `--scale 0.01 --rate 5 --writers 4 --gateways 1`. Each store's live heap swung between 57 and 86 MiB with its log, and had no trend. The gateway's rose from 35.8 to 37.7 MiB. That was in a constant number of byte arrays, and is under a byte for each commit. We did not find out which arrays those are. No class's count of objects followed the commits.

**A run of an hour** had three stores, two groups and a gateway, with retentions of five and ten minutes. It made over half a million commits, 11,000 connections, 26,000 leases, 3,400 shares that were deleted again and 125 moves. Links were cut 750 times, and lookups, HTTP and a consumer ran beside that. Each minute we counted every class after a full collection.

| Least live heap in MiB, in the minutes | 20 to 29 | 30 to 39 | 40 to 49 | 50 to 59 |
|---|---|---|---|---|
| The three stores | 205 | 211 | 199 | 211 |
| The gateway | 12.9 | 13.2 | 13.1 | 13.4 |
| The clients | 9.0 | 9.2 | 9.4 | 9.4 |

Three things grew steadily. The directory's memory of orders stopped at its 4,096. The clients kept the ids that the load made and never used, of which they keep 250,000 at most. And the gateway [kept the leases of deleted shares](a-gateway-keeps-the-leases-of-deleted-shares.md), at 0.2 MB an hour. That was the only leak, and it cannot explain the 14%. No server was restarted in this run, and its rate was far below that of `peak`.

**[An hour of `peak`](../runs/0.6.0/an-hour.md)** at 8,200 commits a second had slow subscribers, a failover and a cut. The gateways grew by 5% and 1%, with no trend. One store rose by 55% in one step, as [its gateway kept copies](a-store-keeps-copies-for-shortcuts.md), which is mended. So both runs grew in a step after a stall, and not with their commits. The page stays open, as no hour has yet stayed under 5%.
