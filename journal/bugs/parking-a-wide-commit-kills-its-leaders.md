# A commit over many shares, in doubt, crashes the leaders of a healthy group

Reports: none. Harm: crash. State: fixed.

**Found by** the tester of several groups.

**How it showed.** A commit wrote 30,000 shares in two groups, one of which paused. The leaders of the other ran out of memory, one after another.

**Cause.** Parking gave each written share a doubt that listed every share written elsewhere: 15,000 times 15,000 numbers.

**Fix.** If the lists would have over 64 numbers for each part of the attempt, the leader logs a wide `Park`. Its doubts give only the lowest and the highest of those shares. Clients use the list only to hold a view back, so naming too many is safe.

**Cost.** A new record of format 9. Until every server has that, such a commit is not parked, and holds its shares still. After a catch-up, a view that has such a doubt also waits for open shares that merely lie between the bounds. For a client of 0.4.0, the gateway [spells the bounds out](an-old-client-misreads-a-wide-doubt.md).

**Test.** `ApplierTest.theDoubtsOfAWideAttemptGrowOnlyAsItDoesAndLeaveOutNoShare`.
