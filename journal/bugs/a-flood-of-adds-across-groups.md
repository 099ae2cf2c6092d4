# A flood of two-group commits that add to one counter can cost a group its leader

Reports: none. Harm: broken promise. State: open.

**Found by** a tester of a server's limits.

**How it showed.** Three cold servers of 256 MB shared three cores. Six sessions each sent 10,000 commits at once that added to one counter, half of them across two groups. The excess was refused, but the groups had 2 or 3 elections in each of five runs.
Opens failed for up to 12 s afterwards, and another identity's session was ended. No answer was wrong, and the cluster recovered by itself. A control without the adds had no election, but lost sessions too, so the lack of processors has a part in it.

**Cause.** It is not confirmed. By reading and a few thread dumps, `Escrow` walks through all the prepared attempts on a counter for each add, on every replica, and gateways admit over 10,000.

**Fix.** None was tried. Running sums for each counter would change the code that decides votes, and there was no time left to test that. Counting the walk in `Effort` would change the log's format.

**Test.** There is none yet.

**For users.** Tens of thousands of simultaneous commits across groups that all add to one counter can stall its group for some seconds on servers that are short of processors, so limit how many such commits you have under way.
