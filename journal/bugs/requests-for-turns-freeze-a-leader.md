# A megabyte of requests for turns freezes a leader

Reports: X13 K39. Harm: security. State: fixed.

**Found by** the reviewer of security, and by the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A writer queued a turn on 100,000 keys behind another, took 3,000 turns on a range, and ended the first. The group stood still for over 20 s.

**Cause.** The effort of comparing a ticket with the others was checked only when it joined. Each of its claims is compared with every holder of a range. A limit for each search did not end that, as many tickets below it add up.

**Fix.** `SearchRations` counts the steps of each search among turns as they are taken, with six for each holder of ranges. An identity has 16 million at once in each group, and 8 million a second. A search that has used those up breaks off, and its ticket then gives up its claims, so that it holds nobody off. The first 128 steps of a search are free, so queues for one key go on however long they are. Of the other two costs in K39, large replies have a budget. One pass over a long list is unchanged, and takes time in proportion to that list.

**Cost.** The wide turns of an identity that has used up its ration are granted at once, and protect nothing. Turns are only advice. Without access control, all clients are one identity.

**Test.** `TurnsTest.aTicketThatHasBecomeTooCostlyToCompareWithTheOthersIsNoLongerCompared`, `manyWideTicketsTogetherCostNoMoreThanAFewAttemptsMay` and `theTicketsOfAnIdentityThatHasUsedUpItsRationHoldNobodyOff` fail without their limits. The second used to estimate the comparisons from the number of tickets that were queued, which only a refusal could meet. It now has the same tickets placed anew, and holds the steps that were taken to the same 32 million. On a real server of a very busy machine, the first reproduction leaves a gap of 1.4 s, and its control one of 0.6 s. With one step for a holder of ranges it was 2.2 s.

**Review.** A second person reran the reproduction on three busy cores. With one step for a holder of ranges it still showed, with gaps of 4 to 6 s, and with six the gaps were 1.2 s and 0.6 s. Many identities at once were not tried.
From reading, a search is charged to the identity that makes it. So whoever may claim many ranges in a share can use up the rations of that share's other users, whose wide turns then protect nothing.
