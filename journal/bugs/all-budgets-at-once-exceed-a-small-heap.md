# All budgets at once exceed a small heap

Reports: none. Harm: crash. State: fixed.

**Found by** a developer, who sent every kind of request at once, each at its largest.

**How it showed.** About 160 callers did that for 25 s, over TCP, WebSocket and HTTP. A server of 256 MB ran out of memory in one of two runs. One of 512 MB survived three runs, the last with 55 MB more of objects. Small commits beside the crowd took from 14 s to over their deadline of 30 s, on four cores that the callers shared.
Apart from [a long list](a-long-list-over-http-crashes-the-gateway.md), no kind did harm alone, and nor did messages of 31 MB to a heap of 900 MB.

**Cause.** Each budget takes its part of the free heap without regard to the others, and together they exceed it. In the first dump the largest part was 56 MB of patches that frames had copied from the tail. Large puts stayed in the shared entries, but large patches did not.

In the second dump, the JSON tree of one HTTP body of empty records had 86 MB. A body was charged three times its size, and such a tree takes thirty. Showing a stored object, replacing its references and checking a put for lost fields also made objects for each part.

**Fix.** A key's first patch now stays in the entries too. HTTP builds no tree of a key or a value. It encodes and shows those part by part, and refuses a value as soon as it passes 1 MiB.
The check for lost fields keeps only offsets. A commit counts by its writes if they take more than its text, and no parser keeps the names of earlier bodies.
The old and the new code agreed on 150,000 random values and 300,000 random puts, once we had mended two differences that the comparison showed.

**Cost.** A value's text is read three times, which was not timed. Bodies of many tiny writes get 429 sooner in a crowd. An element that a `$set` repeats must fit beside its twin. A put that drops several fields may be told of another one first.

**What was left.** After this fix, 138 callers over TCP and WebSocket and one HTTP request exhausted a server of 256 MB in the only run. Three callers repeated each row of `LargestRequests` for 25 s. No dump was taken.

**At ten times the size.** We ran 22 kinds of work with 6,000 and with 60,000 items, or a fixed part of those: puts, deletes, guards, queues, lists, indexes, opens, fetches, the past, shares and leases. No time grew by more than tenfold. What the server allocated grew by 4 to 11 times, except with leases. There it grew twentyfold, and we did not find out why.

**The second cause.** Three more dumps were taken, of which one needed only twelve callers that each opened a share and committed 4 MB. We had guessed that the budgets would fill them, but all budgets together held under 40 MB.
Most was what admitted commits leave behind. Frames that fold a tail held 40 to 70 MB of keys, which counted half, as each key is in the map and again in its change. Frames under a second old kept up to 38 MB of replaced tails alive, which nothing counted. The log had 30 to 45 MB, most of it from the same free room that each budget took for its own.

**The second fix.** A server has one `WorkAccount`, whose limit is what the data leaves of 65% of its heap. Each kind of work keeps its own limit for fairness, and must also find room in the account.
The kinds are commits, turns and requests at the gateway, the leaders' work, unread replies, pages, lookups, arriving messages, unsent bytes, HTTP requests, open shares, folds, and the old copies of frames of any age. A log beyond its usual length lowers the limit, and gets only what the account leaves.
Messages count twice, as they are copied on their way. Large work leaves an eighth to small work, and each kind may always hold what one request needs in a full heap, so none can stop another. A fold counts both copies of a key.

| Heap of 256 MB, both roles, 20 to 25 s | Before | With the account alone | With weights and young frames |
|---|---|---|---|
| 117 callers of all kinds | out of memory after 21 s | lives | not run |
| 30 callers that commit, open, narrow and ask for turns | out of memory after 7 s | lives | lives |
| 12 callers that commit 4 MB | out of memory after 12 s | lives | not run |
| Most that was live in eight dumps, with 30 callers that commit and open | not taken | 201 MB | 182 MB |

**Its cost.** Each piece of work updates one more shared counter. With 54 callers of all kinds for 15 s, five large commits passed both before and after, and listings and admin requests, which reserve 1 MB each, about half as often. Small commits took the same 0.2 to 0.8 s.
Open shares that take nearly all of the room now keep the largest commits out. The account bounds what is let in. A gateway's tails and a follower's log also grow by commits that other servers let in, and have their own limits for that.

With 182 MB live, a heap of 256 MB still has little slack under such a crowd, and its threads wait for the collector at times.

**Test.** `AllRequestsAtOnceTest` sends such crowds to a real server, and its second case ran out of memory without the fix. `AllBudgetsTest` fills the budgets of a hundred drawn heaps, and failed when they were not charged to the account. `FoldedChangesTest` and `ParsedBodyTest` hold the counts of folds and bodies.
