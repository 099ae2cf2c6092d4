# The small buffers of many sessions are in no account

Reports: none. Harm: crash. State: partly fixed.

**Found by** a tester of a server's limits.

**How it showed.** A token without rights opened 4,500 sessions on a server of 256 MB. Each sent 63,000 bytes of a message of 1 MB, and the server ran out of memory.

**Cause.** The first 64 KB of each arriving message were not counted, nor was what came behind a whole message in the same read. And a server took 20,000 connections whatever its heap, though an idle one needs about 16 KB.

**Fix.** An arriving message counts from 4 KB, also behind another. Connections without an identity count as one holder, so that a crowd of them cannot make an identity's large message give way. By default a server takes one client for each 64 KB of its heap, up to 20,000.

**Still open.** The sending side has the same gap, by reading and by the test below. A link queues 512 KB before it is congested, and a session may have 256 KB of [unread replies](unread-replies-fill-the-heap.md) beyond that for free.
A fix needs an account of the links' queues, which the frames of honest slow subscribers fill too, and a rule for whom it ends. It was not tried, for want of time to test it on those. With TLS, up to 16 KB behind a whole message can also escape the count.

**Cost.** A server with under 1.25 GB takes fewer clients unless `limits.connections` is set: 4,096 with 256 MB. No format changes.

**Test.** `WatchdogTest` and `ServerConfigTest.aSmallHeapTakesFewerClientsByDefault`. `LimitsTest.aFewUnreadRepliesInEachOfManySessionsAreLimitedToo` is expected to fail.

**For users.** A client with a valid token that opens very many sessions and reads none of their replies can make a gateway hold up to 768 KB for each, so keep `limits.connections` near what you need if you do not trust all your clients.
