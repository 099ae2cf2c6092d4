# The small buffers of many sessions are in no account

Reports: none. Harm: crash. State: fixed.

**Found by** a tester of a server's limits.

**How it showed.** A token without rights opened 4,500 sessions on a server of 256 MB. Each sent 63,000 bytes of a message of 1 MB, and the server ran out of memory.

**Cause.** The first 64 KB of each arriving message were not counted, nor was what came behind a whole message in the same read. And a server took 20,000 connections whatever its heap, though an idle one needs about 16 KB.

**Fix.** An arriving message counts from 4 KB, also behind another. Connections without an identity count as one holder, so that a crowd of them cannot make an identity's large message give way. By default a server takes one client for each 64 KB of its heap, up to 20,000.

**The sending side** had the same gap. A link queues 512 KB before it is congested, and a session may have 256 KB of [unread replies](unread-replies-fill-the-heap.md) beyond that for free.
Sessions that each asked for 500 KB of lists and read nothing ended a server of 256 MB, at the 579th. Now all that the sockets have been offered and have not taken counts, from 4 KB for each link, against an eighth of the heap.
Beyond that, the identity that holds the most loses the link that has gone longest without getting on. The same server then outlived 1,500 such sessions.
With 100 honest subscribers and two backups beside the attack, only hostile links were ended.

**What is not counted.** What one pass of a lane has made and has yet to offer to the sockets, so that a burst to healthy clients ends none of them. With TLS, up to 16 KB behind a whole arriving message.

**Cost.** A server with under 1.25 GB takes fewer clients unless `limits.connections` is set: 4,096 with 256 MB. If honest clients together leave an eighth of the heap unread, some must connect again. No format changes.

**Test.** `WatchdogTest`, `ServerConfigTest.aSmallHeapTakesFewerClientsByDefault` and `UnsentBytesTest`. The simulation's links do not have the account of unsent bytes.

**Review.** A tester found that the first fix still let 3,070 sessions end a real server of 256 MB: in one run of two, and in both in which it was paused for under half a second while they sent. Closed connections kept their half messages until the loop had read all its other sockets. `MessageDecoder` now drops them at once (`MessageDecoderTest`). On that fix the server lived through the paused case, once. Several gateway threads were not tried, nor the attack on the sending side. A run of 100 honest writers behind slow links had reconnects and a few unknown outcomes, on busy cores, both before and after the first fix.

A second tester tried the sending side on real secured servers with four gateway threads, once for each case, and found no fault.
With 256 MB, 1,200 deaf WebSockets asked for lists: 756 were ended, 58 MB stayed live, and no honest commit failed. When 1,200 deaf sessions asked during a pause, the limit on requests refused them first.
Beside 1,566 deaf WebSockets, 40 honest ones read slowly or stalled for 3 s under large writes. The rule ended 1,236 links, none of them honest.
With 200 or 300 such subscribers and no attack, in three runs, it ended none, so honest clients that reach this limit were not seen. But many of them lost their sessions, most with the older goodbye that there is no memory to keep their old state: 141 of 200 with 256 MB, against 114 on a build from before both fixes, on busy cores.
Once folds shared their large objects, that run lost 83, and one with 300 WebSockets lost 251, again none to this rule. Beside 1,959 deaf plain connections, 40 honest ones were all kept.
