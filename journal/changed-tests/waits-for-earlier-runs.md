# Waits for earlier runs

Four tests demanded that a later write pass, within 0.6 to 1 s, an earlier call that only waits for the cluster. That is [the bug](../bugs/a-rolling-upgrade-refuses-a-few-overlapping-writes.md), so they were replaced. A second reader has yet to check these.

| Test | Change |
|---|---|
| `WriteOrderTest.aLongDoubtHoldsUpOnlyTheWritersOfItsEntry`, and "but one that stays stuck (doubt)" in `lost-group.test.ts` | The doubt is now 6.5 s old. Their limits are the same, and new tests hold the wait behind a young doubt |
| "But one that stays stuck (exception)" | "Nor in a slow failover" replaces it, which demands that the later write still waits after 4.6 s, and has gone after 5.2 s |
| "A call under another connection's id keeps its place while the id is adopted" | The later write must still wait after 3 s, and have gone after 3.4 s. It was 0.2 and 0.6 s |
| "And the one whose fetch is held up commits too" in `write-order.test.ts` | It is no longer expected to fail |
| `TypedTextTest.soDoesOneOfMovesAfterOneAnchor` and `keystrokesThatReadAnEntryWhichNobodyWritesKeepUpWithATypist` | They are no longer expected to fail |
| "A write by %s is not overtaken" and "a burst of writes" in `write-order.test.ts` | They have two more ways to write |
| `ClientStory` | A test can say what happens while a thread would block |
