# All budgets at once exceed a small heap

Reports: none. Harm: crash. State: partly fixed.

**Found by** a developer, who sent every kind of request at once, each at its largest.

**For users.** A server with both roles and a heap of 256 MB can run out of memory when crowds send the largest requests of many kinds at once.

**How it showed.** About 160 callers did that for 25 s, over TCP, WebSocket and HTTP. A server of 256 MB ran out of memory in one of two runs. One of 512 MB survived three runs, the last with 55 MB more of objects. Small commits beside the crowd took from 14 s to over their deadline of 30 s, on four cores that the callers shared.
Apart from [a long list](a-long-list-over-http-crashes-the-gateway.md), no kind did harm alone, and nor did messages of 31 MB to a heap of 900 MB.

**Cause.** Each budget takes its part of the free heap without regard to the others, and together they exceed it. In the first dump the largest part was 56 MB of patches that frames had copied from the tail. Large puts stayed in the shared entries, but large patches did not.

In the second dump, the JSON tree of one HTTP body of empty records had 86 MB. A body was charged three times its size, and such a tree takes thirty. Showing a stored object, replacing its references and checking a put for lost fields also made objects for each part.

**Fix.** A key's first patch now stays in the entries too. HTTP builds no tree of a key or a value. It encodes and shows those part by part, and refuses a value as soon as it passes 1 MiB.
The check for lost fields keeps only offsets. A commit counts by its writes if they take more than its text, and no parser keeps the names of earlier bodies.
The old and the new code agreed on 150,000 random values and 300,000 random puts, once we had mended two differences that the comparison showed.

**Cost.** A value's text is read three times, which was not timed. Bodies of many tiny writes get 429 sooner in a crowd. An element that a `$set` repeats must fit beside its twin. A put that drops several fields may be told of another one first.

**What is left.** The budgets still need a common limit, which has not been tried. After this fix, 138 callers over TCP and WebSocket and one HTTP request exhausted a server of 256 MB in the only run. Three callers repeated each row of `LargestRequests` for 25 s. No dump was taken.

**At ten times the size.** We ran 22 kinds of work with 6,000 and with 60,000 items, or a fixed part of those: puts, deletes, guards, queues, lists, indexes, opens, fetches, the past, shares and leases. No time grew by more than tenfold. What the server allocated grew by 4 to 11 times, except with leases. There it grew twentyfold, and we did not find out why.

**Test.** `FoldedChangesTest.aLargePatchStaysInTheEntries` and `ParsedBodyTest` hold the fixes. `AllBudgetsTest` is expected to fail. It shows the sum of the budgets, and not the crash, which depends on timing.

**Why no smaller number mends it.** On a heap of 256 MB, the budgets in that test add up to 270 MB, of which open shares have 125. Halving theirs would make the test pass. But a crowd of 138 callers hardly uses that budget, so the crash would stay, and we left the test failing.
