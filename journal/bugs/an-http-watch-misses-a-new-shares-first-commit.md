# A watch that had just begun missed a new share's first commit for good

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of several groups.

**How it showed.** A share was created in a hot group within 30 ms after an HTTP watch had begun. The watch passed the time of its first commit without it.

**Cause.** `LiveScan` replayed the history from the highest time of any group, and took it that a share which it had not listed had no commit by then. Nobody had told that time to the hot group.

**Fix.** It replays from the lowest time of any group, as a backup does. Every group had passed that before the shares were listed.

**Cost.** A watch replays up to 30 ms more of the history before it is whole.

**Test.** `SuccessionTest` with `BEGIN_A_WATCH`, and a tenth of the simulation's seeds.
