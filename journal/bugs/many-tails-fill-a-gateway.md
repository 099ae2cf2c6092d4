# Steady writes over many shares run a gateway out of memory

Reports: none. Harm: crash. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** One client rewrote an object of 100 KB in each of 300 shares, at 17 MB/s. A gateway of 256 MB died after 12 s, with 30 MB of data. A restore of 200 shares did the same.

**Cause.** Each share's tail could keep 2 MB, and the budget counted only those that were larger.

**Fix.** All tails together keep at most a sixteenth of the heap. The largest are cut first.

**Cost.** On such a gateway, a process that falls behind gets a net change sooner.

**Test.** `FallingBehindTest.tailsOfTheUsualSizeAreBoundedInAllToo`, which failed before the fix.

**Review.** A tester repeated both first cases on real servers. The gateway took 462 MB and lived, and so did three servers with both roles, at 316 MB. A recorded load beside such writes broke no promise in 1,849 commits. The restore of 200 shares still killed its gateway, [for another reason](a-restore-fills-its-gateway.md).
