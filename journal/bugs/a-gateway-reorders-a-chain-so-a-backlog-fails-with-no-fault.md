# A gateway reorders a chain, so a backlog fails with no fault

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** a tester of [chains](../decisions/client/order-of-writes.md#chains), which had caused it. No release had it.

**How it showed.** A page started 300 blind puts of one entry at a round trip of 200 ms, and every third had 20 KB. An idle server refused 191, after 8,622 runs. 3,000 tiny puts at 50 ms all committed, but took over 21,000 runs.

**Cause.** A leader denies a link that comes before the one that it names, and with it all behind. A gateway did not keep their order. Small attempts passed the window for large ones, and newcomers and reruns passed a group's window. Reruns and large attempts also travelled outside the bundles, which a leader decides last.

**Fix.** A link starts on its way through the gateway only once those that it names have left (`UnsentLinks`). All links then take the same way to the leader, so none is gathered, bundled or sent unhurried. Other attempts go as before, and the leader's guard is unchanged.

**Cost.** A gateway keeps a small record for each unsent link. These are single runs of the TypeScript client with one server, on a busy machine. With the fix every call committed and ran once, with three servers too.

| Puts of one entry | Round trip | Before, by the tester | With the fix | 0.6.0 |
|---|---|---|---|---|
| 300, every third 20 KB | 200 ms | 191 refused | 1.7 s | 2.2 s, by the tester |
| 600, every third 100 KB | 50 ms | 479 refused | 0.9 s | 1.1 s |
| 3,000 tiny, twice | 50 ms | 5 s | 1.1 and 0.6 s | 0.8 and 0.4 s |
| 20,000 tiny | 50 ms | 1,963 committed | 3.4 s | 2.2 s |
| 1,000 tiny, with four rivals | 50 ms | 377 refused | 0.4 s | 0.3 s |

So a backlog of tiny puts takes up to half as long again as in 0.6.0, which did not check its order.

**Test.** `OverlappingWritesTest.withNoFaultEachCallOfABacklogRunsOnceWhateverItsSize` draws backlogs of mixed sizes, and long ones of tiny puts. Without the fix, the 118 calls of its first seed ran 261 times.
