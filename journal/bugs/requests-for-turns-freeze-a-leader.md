# A megabyte of requests for turns freezes a leader

Reports: X13 K39. Harm: security. State: partly fixed.

**How it showed.** A writer queued a turn on 100,000 keys behind another, took 3,000 turns on a range, and ended the first. The group stood still for over 20 s.

**Cause.** The effort of comparing a ticket with the others was checked only when it joined. Each of its claims is compared with every holder of a range.

**Fix.** The effort is now checked at each search, and a table that would cost too much is taken to be empty. But many tickets that each stay below the limit still add up. A limit for each share, or for each second, would also strike honest queues of thousands of waiters, and was not built. Next: index the held ranges by mode and span, so that the count of comparisons is true, and then ration it by identity. Of the other two costs in K39, large replies now have a budget, and one pass over a long list is unchanged.

**Cost.** A turn that is too wide to compare may be granted beside a rival's. Turns are only advice.

**Test.** `TurnsTest.aTicketThatHasBecomeTooCostlyToCompareWithTheOthersIsNoLongerCompared`, which failed before the fix. `manyWideTicketsTogetherCostNoMoreThanAFewAttemptsMay` is expected to fail. On a real server of a busy machine, the first case now leaves a gap of 1.8 s.

**For users.** A client that may write a share can stall that share's group for seconds at a time, by asking for many wide turns beside many turns on ranges.
