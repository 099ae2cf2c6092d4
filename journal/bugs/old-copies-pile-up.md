# Slow subscribers each pin an old copy, and kill the server

Reports: L1 X11. Harm: crash. State: fixed.

**Found by** the tester of load, and by the reviewer of security.

**How it showed.** Ten clients opened a share of 30 MB through links of 256 kbit/s, while 3 MB of it were rewritten each second. The server had five times the heap that it needed, and died of `OutOfMemoryError`. Readers that gave no receipts did the same.

**Cause.** A frame keeps its shares as they were when it began, until its last byte has left. Nothing added those old states up, or ended a session for them.

**Fix.** The hub counts what it replaces in each share (`Turnover`), so it can say how much of an old state is in the heap for a frame alone. `OldCopies` gives all frames of a gateway one budget: a fifth of the heap, and less when data leaves less. Frames get room in the order in which they are expected to end, and one that gets none loses its session, and is told why. So on equal links the oldest download finishes, a quick client is not kept out, and one that has stopped goes first. Frames of under a second are left out: at first they were not, and a quick client's passing frame could end a download that was nearly done.

**Cost.** A slow link whose shares change by more than the budget during its download must start again, and may never finish while that goes on. It used to finish if the server survived.

**Test.** `BoundedMemoryTest.subscribersOnSlowLinksDoNotEachPinAnOldCopyAndAllGetTheirsInTheEnd`. Its first form had 12 MB live in a heap of 8 MB before the fix. It measures what a simulated server keeps alive by following its references (`LiveBytes`). `slowSubscribersOfAShareThatHardlyChangesAllKeepTheirSessions` guards the other side.

**Review.** A second person reran both first reproductions on real servers of 512 MB, and none died. With 20 slow subscribers the most that was seen live was 270 MB. After 43 readers that gave no receipts, 190 MB were live. Whether slow subscribers can be sent away for ever was not tried.
