# Models of closed times, parking and rejoining

**Status: current.**

## The problem

Three arguments had been checked only by reading and by random faults, and random faults are weak at races that take many steps in the right order.
A new leader that ignores pledges survived 1,000 seeds of the [simulation](simulation.md#traps). Counting the acknowledgements of a rejoining replica survived 2,000 [storms](../replication/rejoining.md#what-the-storms-found).
So the rules are written again in Promela, in [verify/model](../../../verify/model/README.md), and Spin tries every order within small bounds. We chose Spin over a checker of our own because it is a Debian package and needs no Java.

## What they found

**A way to lose a confirmed commit, with three replicas and one lost disk.** Spin found it in the first run that allowed three terms, after 552,372 states. The case with two terms had held.

1. B stands in term 2. A votes for it, and that vote is slow.
2. A stands in term 3. C votes for it, and that vote is slow too.
3. C loses its disk. B's old request reaches it, and it casts a rejoining vote in term 2.
4. B now has a vote from everybody, so C's acknowledgements count at once. B and C commit an entry.
5. C's forgotten vote reaches A, which leads term 3 without that entry.

The argument for a unanimous election was that each voter has left all earlier terms. It missed that a voter may go on to a later term after its vote, and that the only other witness of that term may forget it.
The same steps on the real code stopped two replicas, whose commits the new leader contradicted. `RejoiningTest` has that story. 120,000 storms had not met it.

The fix needs no new message. A poll goes before each election, and a rejoining vote now counts only if the same incarnation answered that poll. All other votes were then cast after it started, so none can
come from a voter that was already in a later term. The old rule is now the planted fault `VOTER_MAY_START_AFTER_THE_POLL`.

The models of closed times and of parking found nothing. The first run of the former failed, but the mistake was the model's: its first leader could begin after its second.

## Results

Spin 6.5.2, on a busy machine. The small cases are those of the build, and took 23 s in all, four at a time. Bounds that are not given are the defaults at the top of each model.

| Model | Bounds | Size | Properties | States | Seconds |
|---|---|---|---|---|---|
| closed-times | `LEADERS=2 BATCHES=2 TIMES=5` | small | hold | 576,011 | 3 |
| closed-times | `LEADERS=2 BATCHES=3 TIMES=5` | large | hold | 15,489,847 | 39 |
| closed-times | `LEADERS=3 BATCHES=2 TIMES=5` | large | hold | 12,110,681 | 46 |
| parking | `GROUPS=2 TIMES=5` | small | hold | 506,491 | 4 |
| parking | `GROUPS=3 TIMES=4` | large | hold | 19,108,006 | 270 |
| rejoining | `SERVERS=3 TERMS=3 ENTRIES=2 RESTARTS=1` | small | hold | 147,630 | 5 |
| rejoining | `SERVERS=4 ENTRIES=2 CHANGES=1` | small | hold | 197,605 | 5 |
| rejoining | `SERVERS=4 FEWEST=1 CHANGES=2 RESTARTS=0` | small | hold | 170,465 | 6 |
| rejoining | `SERVERS=2 FOUNDERS=1 TERMS=3 ENTRIES=4 CHANGES=3 LOSSES=0 DISCARDS=1` | small | hold | 402,293 | 5 |
| rejoining | `SERVERS=3 ENTRIES=3 RESTARTS=2 LOSSES=1` | small | hold | 1,259,341 | 17 |
| rejoining | `SERVERS=4 FOUNDERS=4 FEWEST=3 TERMS=3 ENTRIES=3 CHANGES=2 RESTARTS=0` | large | hold | 1,419,531 | 34 |
| rejoining | `SERVERS=3 TERMS=3 ENTRIES=3 RESTARTS=2 LOSSES=2` | large | hold | 15,932,721 | 252 |
| rejoining | `SERVERS=3 FOUNDERS=1 TERMS=3 ENTRIES=4 CHANGES=3 LOSSES=0 DISCARDS=1` | large | hold | 40,309,286 | 1022 |
| rejoining | `SERVERS=3 TERMS=2 ENTRIES=4 RESTARTS=3 LOSSES=3` | large | unfinished | 65,382,146 | 1462 |
| rejoining | `SERVERS=4 TERMS=2 ENTRIES=3 CHANGES=2 RESTARTS=2 DISCARDS=1` | large | unfinished | 60,657,252 | 1482 |
| rejoining | `SERVERS=3 TERMS=2 ENTRIES=3 RESTARTS=3 LOSSES=3` | large | hold | 5,968,800 | 80 |
| rejoining | `SERVERS=4 TERMS=2 ENTRIES=3 CHANGES=2 RESTARTS=1` | large | hold | 8,298,952 | 153 |

The two unfinished searches ran out of their 12 GB without finding a fault, and are not among the cases. Nor did 120 short searches in random order find one, with four terms, six entries and four restarts.
Each of those saw about a million states, which is a tiny part of the whole.

Every planted fault is found. `AT_ONCE=2` is no fault in a rule: it shows that two of three disks may not be lost at once.

| Model | Planted fault, and bounds | States until found |
|---|---|---|
| closed-times | `PLEDGE_WITHOUT_LIMIT` | 4,649 |
| closed-times | `SUCCESSOR_STARTS_BEFORE_APPLYING` | 19,924 |
| closed-times | `SUCCESSOR_IGNORES_PLEDGES` | 15,155 |
| closed-times | `HUB_TAKES_A_PLEDGE_EARLY` | 30 |
| closed-times | `PLEDGE_PAST_A_FLIGHT` | 2,199 |
| closed-times | `STAMP_BELOW_A_PLEDGE` | 909 |
| closed-times | `CLOSE_PAST_A_PREPARED_WRITER` | 1,760 |
| closed-times | `PROPOSE_AT_LAST` | 4,652 |
| parking | `PARK_WITHOUT_A_DOUBT` | 34 |
| parking | `DOUBT_AT_THE_PRESENT` | 16,071 |
| parking | `SETTLE_AT_THE_TRUE_TIME` | 36 |
| parking | `COMMIT_KEEPS_LAST` | 53 |
| parking | `PARKING_DROPS_MARKS` | 55 |
| parking | `PARKED_ATTEMPT_EXPIRES` | 38 |
| parking | `ABORT_LEAVES_THE_DOUBT` | 109 |
| parking | `SHOW_A_HALF_SETTLED_VIEW` | 2,272 |
| parking | `SHOW_AFTER_A_CATCH_UP` | 70 |
| rejoining | `VOTES_COUNT_WHILE_REJOINING` | 10,828 |
| rejoining | `ACKS_COUNT_WHILE_REJOINING` | 16,236 |
| rejoining | `LEADER_IGNORES_A_NEW_RUN TERMS=3 ENTRIES=2 RESTARTS=1` | 11,976 |
| rejoining | `READMIT_ON_AN_OLD_ENTRY` | 14,789 |
| rejoining | `VOTER_MAY_START_AFTER_THE_POLL TERMS=3 ENTRIES=2 RESTARTS=1` | 13,450 |
| rejoining | `COMMIT_ON_HALF SERVERS=4 CHANGES=1 RESTARTS=1` | 28,929 |
| rejoining | `NO_FLOOR SERVERS=2 FOUNDERS=1 TERMS=3 ENTRIES=4 CHANGES=3 LOSSES=0 DISCARDS=1` | 63,449 |
| rejoining | `CHANGE_BEFORE_THE_LAST_IS_COMMITTED SERVERS=4 FEWEST=1 CHANGES=2 RESTARTS=0` | 7,919 |
| rejoining | `AT_ONCE=2 RESTARTS=2 LOSSES=2` | 344,112 |
| rejoining | `CHANGE_BEFORE_A_COMMIT_IN_THE_TERM SERVERS=4 FOUNDERS=4 FEWEST=3 TERMS=3 CHANGES=2 RESTARTS=0` | 582,500 |

## The one log

`one-log.pml` has a leader that decides against a table of what is not yet committed. It found no mistake in the rules. With two leaders and three batches it holds in 95,422 states, and with three and four in 4,548,088.

| Planted fault | States until found |
|---|---|
| `YES_LEAVES_BEFORE_ITS_BATCH`, `NO_LEAVES_BEFORE_ITS_BATCH` | 16,687; 22,326 |
| `TABLE_LACKS_WRITES`, `TABLE_LACKS_OUTCOMES`, `TABLE_LACKS_FENCES` | 731; 51; 1,019 |
| `FAILED_GUARD_IS_NOT_LOGGED` | 41 |
| `SUCCESSOR_DECIDES_BEFORE_APPLYING` | 21,798 |
| `FOLLOWER_FEEDS_ITS_WHOLE_LOG`, `BOOKMARK_IS_JUDGED_AT_ONCE` | 8,437; 56 |
| `FORGET_WITHOUT_A_FLOOR` | 1,772 |

## The trustee's check

`TRUSTEE_IGNORES_ADMISSIONS` had stopped failing, which could have meant that the model had gone blind. It had not: the fault breaks a rule on which no safety rests.
With `PLANNED=1 RESTARTS=2 ENTRIES=3`:

| Broken | Result | States |
|---|---|---|
| The trustee honours a token although its log admits a later run | holds | 10,188,872 |
| A replaced run's vote counts, and it does not start over (`REPLACED_RUN_COUNTS`) | fails | 3,000,395 |
| Both | fails | 2,762,227 |

A run's acknowledgements count only once a majority of the others hold its admission. So a candidate that could win has that admission too, and ignores the run which it replaced.
The trustee may be the one replica that lacks the admission, so its check is neither enough nor needed. The second row is now the planted fault.

## What they leave out

- **They are not the code.** Nothing checks that the two agree, apart from the traps and stories that plant the same faults in both.
- **Progress.** They check safety only.
- **The one log:** one object and one command to a batch. It has no ranges, marks or seals, and no model has the step from one group to two, or a merge.
- **Closed times:** one share, and one undecided attempt at a time. A pledge in transit was first a message of its own, and two leaders with three batches then took 31 million states. A hub that lags stands for a pledge that is late, so we dropped the message.
- **Parking:** one attempt on several groups, and one rival. What watchers are told is not modelled.
- **Rejoining:** writes are durable at once, and there are no checkpoints, no damaged logs and no forced rejoins. An old disk holds a prefix of the present log. Five voters were not tried.
