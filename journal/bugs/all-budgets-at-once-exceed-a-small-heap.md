# All budgets at once exceed a small heap

Reports: none. Harm: crash. State: partly fixed.

**Found by** a developer, who sent every kind of request at once, each at its largest.

**For users.** A server with both roles and a heap of 256 MB can run out of memory when crowds send the largest requests of many kinds at once, above all HTTP bodies with a million tiny records.

**How it showed.** About 160 callers did that for 25 s, over TCP, WebSocket and HTTP. A server of 256 MB ran out of memory in one of two runs. One of 512 MB survived three runs, the last with 55 MB more of objects. Small commits beside the crowd took from 14 s to over their deadline of 30 s, on four cores that the callers shared.
Apart from [a long list](a-long-list-over-http-crashes-the-gateway.md), no kind did harm alone, and nor did messages of 31 MB to a heap of 900 MB.

**Cause.** Each budget takes its part of the free heap without regard to the others, and together they exceed it. In the first dump the largest part was 56 MB of patches that frames had copied from the tail. Large puts stayed in the shared entries, but large patches did not.

**Fix.** A key's first patch now stays there too.

**Cost.** None.

**What is left.** The next run still ran out of memory. Frames then had 7 MB of copies, and the JSON tree of one HTTP body of empty records had 86 MB. A body is charged three times its size, and such a tree takes thirty. The values would have to be encoded as they are parsed, and the budgets would need a common limit. Neither has been tried.

**At ten times the size.** We ran 22 kinds of work with 6,000 and with 60,000 items, or a fixed part of those: puts, deletes, guards, queues, lists, indexes, opens, fetches, the past, shares and leases. No time grew by more than tenfold. What the server allocated grew by 4 to 11 times, except with leases. There it grew twentyfold, and we did not find out why.

**Test.** `FoldedChangesTest.aLargePatchStaysInTheEntries` holds the fix. `ParsedBodyTest` is expected to fail. It shows the size of the tree, and not the crash, which depends on timing.
