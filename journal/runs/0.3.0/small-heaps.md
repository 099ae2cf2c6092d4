# Small heaps under load

[`SmallHeaps.java`](../../../verify/drill/SmallHeaps.java) ran five real servers of 256 MB, with four groups of three replicas, for twenty minutes. **No server died, and the live heaps levelled off,** the fullest at about 120 MB.

The cluster is first filled until it refuses more data. Then come steady overwrites, deletes under long keys, about ten short connections a second, twelve subscribers on links of 256 kbit/s, and eight that are paused for up to 20 s.
Two servers are down from minute 4 to minute 15.5, which loses one group, so that no outcome expires. The retentions are cut to one and two minutes. All of it shared four busy cores, on Java 25 with Shenandoah.

The live heap was counted after a full collection, every 30 s. All figures are in MB.

| Minutes | State | Server 1 | Server 2 | Server 3 | Server 4 | Server 5 | Most counted as data |
|---|---|---|---|---|---|---|---|
| 0 to 4 | All up | 79 to 87 | 102 to 124 | 62 to 120 | 60 to 129 | 60 to 123 | 115 |
| 4 to 8 | One group lost | down | 118 to 130 | 65 to 112 | down | 65 to 112 | 115 |
| 8 to 12 | One group lost | down | 113 to 127 | 104 to 118 | down | 67 to 107 | 115 |
| 12 to 15.5 | One group lost | down | 113 to 127 | 103 to 116 | down | 67 to 74 | 115 |
| 15.5 to 20 | All up again | 76 to 86 | 121 to 158 | 70 to 132 | 61 to 122 | 66 to 128 | 125 |

The count reached its limit of 115 MB in the first minute. From then on writes were taken as history expired, and otherwise refused: about half of them while all groups were up, and over nine tenths at times near the end of the outage.
A server's live heap steps by about 45 MB when its gateway copies the large shares or drops them.

What it does not show:

- The rate was a few hundred commits a second, and the history was partly deletes. No real heap has been filled with outcomes alone.
- One constant changed afterwards: the budgets for work in progress grew by a third. The load has no commit that comes near them. [Large commits](../../bugs/large-commits-overrun-a-small-heap.md) were tried apart, for under a minute at a time.
- Thousands of sessions on so small a heap were not tried. Each may still hold 256 KB of unread replies outside the account.

## Every kind of request in a crowd

`EveryRequestInACrowdTest` has 40 sessions, or 100 HTTP callers, send each row of `LargestRequests` to a store and a gateway of 256 MB. No server exited. It found [uploads that were cut off](../../bugs/a-crowd-of-http-uploads-is-cut-off.md).
One run against a single server with both roles, whose data took 45% of its heap, passed too. The rows run one after another, so it does not show that all budgets fit when they are full at once.
