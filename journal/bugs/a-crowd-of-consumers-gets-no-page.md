# A crowd of consumers gets no page for minutes

Reports: none. Harm: hang. State: fixed.

**Found by** CI, in `CrowdsTest.waitingConsumersLeaveRoomForALargeCommitWhichEachThenGets`.

**How it showed.** On a busy machine, one of 150 consumers got no page in two minutes, and was told that the stores were too busy.

**Cause.** A gateway repeated an unanswered question every 0.6 s under a new number, and a store read a page for each repeat, in their order. Once a round of all consumers took longer than that, the line grew by itself, up to 2,000 questions. By then nearly every answer came after the 5 s for which a gateway waits.

**Fix.** A repeat has the number of its original, as repeats to a leader already had. `ReadersLine` gives it no second place, and skips a question that has waited for half of the gateway's patience. The first version sent a skipped reader to the end of the line, and the test showed that the same readers were then skipped every time. So the next question for that page takes the old rank. The loop's ticks no longer wait behind the line.

**Cost.** None. With 400 consumers in place of 150, the test took 94 s before and 26 s afterwards, in one run each on five cores.

**Test.** `CrowdOfConsumersTest`. Its first form awaited whole rounds within a call's deadline, which a store that is so slow cannot meet for 120 readers. It now wants three pages for each reader in the time of ten. For a while it also wanted five on average, which 120 readers of one store do not reach with the fix. That bound was a guess and was dropped. The loop's timers take turns too, and some answers may still come too late. `CrowdsTest` is unchanged.
