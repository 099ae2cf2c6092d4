# The simulation: what it found, and how we know that it can fail

**Status: current.**

`docs/simulation.md` says what a run does. All times here are from a busy machine (load 50 to 115 on 32 cores).

## The first runs were clean, which proved little

The system was written before it had ever run, and the first 2,000 seeds found nothing: 22 s on 10 threads, 119 ms of CPU a
seed with warm-up. We had expected hundreds of failures. The next 20,000 had 22. So the question became what the simulation
could not see, and we asked it two ways: by planting bugs, and by measuring coverage.

| Sweep | Seeds | Commits | Faults | Failed | Why |
|---|---|---|---|---|---|
| first version | 22,000 | 2,706,044 | 325,213 | 22 | bugs 1 to 4; the storm's bound; the model. Six were replayed; the other messages match those |
| with an operator, ambushes and rushes | 17,000 | 3,238,965 | 275,621 | 11 | bug 5; the rest were the simulation's own |
| with coarse clocks, blobs and footraces | 15,000 | 3,504,654 | 242,078 | 1 | bug 6 |
| after changes for speed | 8,000 | 1,838,672 | 130,921 | 4 | the model |
| after those | 2,500 | 576,475 | 41,893 | 0 | |
| seeds 1 to 100,000, on `476c298` | 100,000 | 24,034,058 | 1,618,546 | 0 | |
| seeds 1 to 100,100, on `5fe2273` | 100,100 | 26.9 million | 1.6 million | 7 | the bound on waiting: [shortcut](../client/shortcut.md#what-100000-seeds-found) |
| seeds 1 to 100,050, on `6d1141c` | 100,050 | 26.9 million | 1.6 million | 0 | |
| seeds 1 to 100,000, on `b4d444a` | 100,000 | 26.9 million | 1.6 million | 3 | bugs 10 and 11 |
| the same, on `f1c56eb` | 100,000 | 26,981,389 | 1,623,974 | 0 | |
| seeds 1 to 3,000, on `d442ee0` | 3,000 | 815,589 | 49,719 | 0 | |

The last sweeps ran 8 seeds a second on each thread, each about 7.5 simulated seconds with 230 commits and 17 faults.

## Bugs in the system

None gave a wrong answer. All cost progress.

1. **Each new leader began the wait for parking afresh.** An ordinary handover during a partner's outage held views back for
   twice the delay, and repeated ones could do so for ever. Parking now goes by cluster time. `ParkingTest` pins it.
2. **A process that died holding a turn kept it for its whole lease**, up to 10 s. A gateway now ends the turns of a session that
   has been silent for 1.5 s. `TroubledProcessTest` pins it.
3. **A loser spun.** While a doubt held a client's view back, turns were granted at once, the body ran again on the same
   snapshot every 6 ms, and the lease doubled to its maximum within 55 ms. That is how bug 2 came to show. The client now waits for the view.
4. **A new group never elected a leader** (2 seeds of 20,000). Replication's own tests had just found a livelock of cold starts, and it has not
   recurred since that fix.
5. **A forged resolve shut honest ids out of a new group.** The directory fenced births up to a second ahead, and a group added
   then refused everything born before that. A birth is now fenced only once it has come. `DirectoryTest` pins it.
6. **The fix for bug 1 parked fresh attempts** when cluster time leapt, which cost a waiting transaction its rank. The leader must now
   also have waited one round of asking on its own clock. `ParkingTest` pins it, at the third try: a leap on the gateway's own clock made it
   hold attempts back, so the time reached the leader too late, and the test passed without the fix.
7. **An honest resolve failed** at a gateway that had yet to hear of a leap of hours in cluster time. It is now left to the directory, which
   waits. This one came up by chance in a run with a trap planted, and was diagnosed from its message, not replayed. `ResolveTest` pins it.
8. **A gateway noticed its cut late** (seed 28,419 of 100,000). A vote that had been under way for seconds arrived after the cut, and was taken for a sign of life. Now only an awaited vote counts, and no answer to
   a round that a later one has overtaken. We had first blamed such an answer, and mending only that left the seed failing. `CutOffGatewayTest` pins both.
9. **A shortcut was offered by a gateway whose feed stood still** (seed 55,535), as it was backing off from asking for it again. Each grant then waited for the main session's beat, lost its turn, and 66 commits overtook one transaction.
   The gateway now says so, and the process takes the long way. `ShortcutSessionTest` pins it. With both mended, the same 100,000 seeds passed on `64e6ed9`.
10. **A turn that met a doubt lost its place** (seeds 9,273 and 41,109). The call waited for a beat to bring the doubt's end, while up to 46 commits passed it, and then began at the back. It now keeps its rank, and asks up to four times for
    another turn, which brings a frame. With the mend, both seeds take another course from early on, so we also switched it on only just before the failure: both then passed. `ContentionTest` pins it.
11. **A lane went on backing off after a broken path was bypassed** (seed 9,478). It repeated a part 1.1 s after later commits had got through, by when the seed's short retention had expired the id. `CommitsTest` pins it.

Before 0.3.0 we ran 97,500 further seeds while the code was still changing, and nine failed. Two were the acts' own mistakes (below). The other seven were these:

| Seeds | What was wrong | Pinned by |
|---|---|---|
| 103,968 and 109,348 | A hub and a move's target backed off for seconds after an outage had ended ([moving-shares](../cluster/moving-shares.md#waits-that-outlived-an-outage)). | `MovingShareTest` |
| 123,971 | The group that votes last pulled all clocks forward ([closed-times](../store/closed-times.md)). | `CommutingAcrossSharesTest` |
| 201,431 | A view without shares went to a time that no group had logged ([lost-group](../client/lost-group.md)). | `JoiningTest` |
| 150,429 | A torn write looked like damage ([write-ahead-log](../replication/write-ahead-log.md)). | `ForgeryTest` |
| 167,360 | The fetch of a checkpoint added each timer's lateness to its pace, so on a coarse clock it took one piece a tick. | `CheckpointingTest` |
| 177,066 | A move by load began after the operator had been told that balancing was off. | `MoveShareTest` |

**Not mended: seed 330,754 on `e75300c6`.** A request from a gateway's earlier run, delayed by the turmoil, reached the leader during the storm that followed and changed that gateway's feed. The hub noticed and copied its shares again,
but the frame for a waiting turn then left only on the next beat, 60 ms later. Meanwhile 23 commits passed the turn, where 18 are allowed. Waking the sessions when a share has been copied again should cure it.
That costs a pass over all sessions for each share, which must first be measured after a restart of a large cluster.

**Not mended either: seed 400,862 on `52de312f`.** A group's lead changed hands during the storm. A process was granted its turn, but ran its body only with the next frame, 68 ms later. 19 commits passed it, where 18 are allowed.
It looks like the same wait for a beat, but the cause was not traced. The seed passes on the commit before, where its empty disk starts differently and so the run is another.

**The last runs.** Seeds 300,000 to 319,999 all passed on `e75300c6`. Of seeds 340,000 to 359,999 on `fa97ace2` two failed, and one more did in a further thousand. None gave a wrong answer.

- Seed 342,676 was the mover's mistake, and is mended. It took a status from a gateway that had not yet heard of its last orders, and so the next act began while shares were still moving.
- **Not mended: seed 346,189.** Twenty attempts for a silent group filled a lane whose drawn limit was twenty. The lane was backing off, by up to 2 s, and so still refused a new process 0.85 s after the group was back.
- **Not mended: seed 360,557.** The client sent an operator's `move` to two gateways in turn, and the second refused it. The share began to move there 0.3 s later all the same, it seems by the first gateway's copy.
  Admin commands carry no id, so a repeat can take effect after its answer.

One thing seen and left: coarse clocks that tick out of step pull each other forward, so cluster time runs fast. No promise rests on its rate. Deletes are forgotten, and attempts parked, sooner.

## Where the simulation was wrong

- **The storm's bound** counted transactions. A process gets one share of the turns however many it has in flight, so each of its three waited three rounds,
  as designed. The bound is now per process, times the process's own threads, and runs from the first run of the body to the decision. For a process with one thread
  the limit is no higher than before; with three it can be.
- **Read-only commits in the model** had to match a state as late as the latest confirmed commit to the same collection. But commits on different keys may share a
  time, or be timed against real time, so that state can hold a write that began later. Each commit confirmed earlier is now tried by itself.
- **The bound on cluster time** did not allow for coarse clocks, when those were added. It is unchanged for fine ones.
- **A footrace** filled a session's drawn limit of four commits and then demanded a fifth (seed 174,802). It now lets its busy commits end first.
- **The recovery** demanded a commit 21 ms after a group's silence had ended, on a share that had just arrived in that group (seed 175,141). While shares move, one such refusal within 120 ms is now allowed.
- Mistakes of set-up: a lane's limit below what a storm has in flight; cutting off the only replica and expecting another gateway to help; growing to fewer
  groups; a "final" state that later commits followed; judging reads after a commit whose outcome had expired.

## Traps

All 60 were run again on `5543bad9`, after 17 patches had been rewritten for today's code. Each is caught, four of them by tests that were [added for it](#the-survivors-before-030).

`traps/run.sh` plants each patch in a scratch copy, runs seeds from 1 until one fails, and checks that this seed passes without the patch. Traps 1 to 14 are the
variations that broke an abstract model of the protocol; the rest are our own mechanisms. Seeds change with the code, and patches go stale. The table is from that run.
For a trap that a test catches, the brackets say what random seeds did when they were last tried.

| Trap | Caught by, or as | First seed |
|---|---|---|
| 1. A no is not logged | model: replay differs | 24 |
| 2. A yes is forgotten before all have decided | lost commit | 479 |
| 3. Prepared attempts expire | lost commit | 3 |
| 4. Votes are matched by id alone | a view has half of a commit | 34 |
| 5. Only groups that know the id are fenced | aborted read | 1 |
| 6. A closed time from the leader's memory | `PledgesTest` | (none in 1,000) |
| 7. Appends share a mark | `ApplierTest` | (2,808) |
| 8. A key's write time is not a maximum | model: replay differs | 7 |
| 9. Committing below `last` | the hub's own invariant | 1 |
| 10. A "latest" read that ignores marks | cycle | 6 |
| 11. No read marks | model: replay differs | 3 |
| 12. A group that was only read keeps its `last` | misordered times | 34 |
| 13. Closing past a prepared writer | the hub's own invariant | 2 |
| 14. A client's birth moves cluster time | a time that no clock has reached | 1 |
| 15. A read-only commit without a quorum | an honest read is refused | 12 |
| 16. `Latest` ignores prepared writers | understated age | 271 |
| 17. A parked commit is shown in part | a watcher got a split commit | 3 |
| 18. The floor follows one clock | expired too soon | 65 |
| 19. Bounds ignore prepared adds | model: bound broken | 7 |
| 20. Forgotten deletes pass validation | model: replay differs | 14 |
| 21. Turns hold nobody off | starved in a storm | 30 |
| 22. Nothing is parked | a bystander is stuck | 3 |
| 23. The log is not synced | servers never get ready | 6 |
| 24. A restarted replica votes at once | servers never get ready | 176 |
| 25. Four voters commit on two | `MovingTest` | (none in 1,500) |
| 26. A net change from behind the horizon | model: replay differs | 3 |
| 27. The last voter ignores the others' proposals | model: replay differs | 3 |
| 28. The last voter commits alone when tired of waiting | model: replay differs | 3 |
| 29. The last voter takes one yes for all | aborted read | 8 |
| 30. Only the first share written is held back | the hub's own invariant | 1 |
| 31. Merging a shortcut's frames trims too much | model: replay differs | 2 |
| 32. An open does not say how far a shortcut has got | `ShortcutTest` | (1,520) |
| 33. A catch-up is applied below the view | `ShortcutTest` | (3,468) |
| 34. `Latest` trusts the closed times, which pass an attempt once its time is known | `LatestTimesTest` | (none in 300) |
| 35. A new leader ignores what the last may have [pledged](../store/pledges.md) | `PledgesTest` | (none in 1,000) |
| 36. A pledge passes a batch in flight | the hub's own invariant | 1 |
| 37. An answer to a gateway's earlier run is believed | `LateMessagesTest` | (none in 300) |
| 38. A read-only attempt's guards are not reads | `LateMessagesTest` | (none in 300) |
| 39. A verdict is taken for that of another attempt | `OutcomesTest` | (none in 300) |
| 40. A vote is sent before its fsync | `VoteDurabilityTest` | (none in 300) |
| 41. A rejoining voter started after the poll, as was allowed until a [model](models.md) found it out | `RejoiningTest` | (none in 100,000) |
| 42. A feed that was made with an outdated filter is accepted | `JoiningTest` | (3,001) |
| 43. An excerpt reaches its group's `last`, past its share's closed time | model: a view differs | 19 |
| 45. The argument of `drain` is not checked | `HostileClientsTest` |  |
| 49. The copies of a read-only attempt are split differently | `CommitsTest` | (none in 4,200) |
| 50. A share that returns is shown with a commit that another has in doubt | `LostGroupTest` | (none in 300) |
| 51. A share that returns is asked for from the view, and not from its copy | a view has half of a commit | 17 |
| 52. A share that is set aside stays in the view | model: a view differs | 13 |
| 60. A gateway chooses an attempt's groups | the quay's contents are wrong | 20 |
| 61. A share is sealed beside a prepared attempt | the check of a commit across shares | 34 |
| 62. A share's arrival does not raise `last` | a view has half of a commit | 14 |
| 63. A pass of a move claims to reach `last` | the check of a commit across shares | 77 |
| 64. A hub skips the entries that it has missed since the seal | model: a view differs | 77 |
| 65. A view passes the target's round below the seal | `FramesTest` | (none in 1,200) |
| 66. A share that has yet to arrive is copied | divergent read | 3 |
| 70. A deleted share is copied as empty | `CopiesTest` |  |
| 71. A share is dropped under a prepared writer | `DeletedShareTest` | (none in 3,000) |
| 72. An open trusts the directory's copy | `LateOrdersTest` | (none in 300) |
| 73. A deleted share takes commits | a commit after the deletion | 12 |
| 74. A late command creates a deleted share again | `DeletedShareTest` |  |

A trap that seeds do not reach names a test in its patch, and `run.sh` demands that this test fails with it. So do 7, 32, 33 and 42. On `05a16a5e` the simulation still caught them, but only after 1,500 to 3,500 seeds,
and any change to the code could put that beyond the script's 5,000. So we wrote stories for 32 and 42, and found that 7 and 33 had theirs already.

The first failure is not always the harm that a trap is about. Of 1,500 seeds on `05a16a5e`, trap 15 failed 165 because its early check also refuses honest reads, and only seed 415 showed a cycle.
Trap 24 first keeps a server from getting ready, and gave divergent reads at seed 9 and a lost commit at seed 118.

### The survivors before 0.3.0

Fifteen patches no longer applied, and each was caught once it had been rewritten. Eight others applied and survived. Seeds were tried only as far as the table says.

- **45 and 70 no longer planted their fault.** A `drain` now travels inside an order, and a second check keeps a deleted share from being copied. Both are rewritten, and 70 has a new test.
- **41 is hidden by a second rule.** Nothing is committed after such an election until its witnesses hold the first entry, so the old story passes. A new one demands that the vote elects nobody.
- **50 and 72 have new stories.** In one a share returns with the doubt, while another shows the commit. In the other a hub hears of a deletion together with all that an open waits for.
- **6, 34 and 35 had unit tests already,** which their patches now name. The story for 35 in `LateMessagesTest` passes with the trap, and we did not find out why.

### What the survivors taught

At first 2, 7, 12, 16 and 25 survived 1,500 seeds each.

- **Good clocks hide bad logic.** Every parcel carries its sender's clock, and a round of replication takes hundreds of microseconds, so a later commit nearly always gets a later
  time whatever the protocol does. Leaps and drift don't help, since everyone follows the fastest clock. What does is a clock that stands still. With ticks of 4 or 16 ms, 12 fell at seed 127.
- 7 and 16 survived that too. We added an act that aims at the window (`Footrace`), and they survived again. The trace showed why: the sender's own view waits for its commit, and the
  gateway's `Want` tells the quiet group the time before any rival can arrive. With those messages lost as well, both fell.
- 7 also needed a new check. Replaying in time order can't see that the times are against real time, so the model now demands that such pairs commute.
- 12 came back to life when leaders began to pull their clocks up to a commit's time before logging it, which makes the rule redundant. The patch now removes both.
- 2 needed an outage that outlasts the long retention.
- 25 needs a partition within the few milliseconds for which a move leaves a change of members uncommitted. Faults don't aim there yet.
- 35, 37 and 38 are caught by stories on whole servers. An outside review planted 37 and 38, and no test noticed them.
  - 35 needs a successor whose cluster time is less than a pledge's reach beyond `last`, but an election alone takes longer than that, and every parcel carries a clock.
    The story has a lone replica restart, so that it takes its time from its log, and hands it an attempt that was sent before the pledge.
  - 37 needs a parcel that outlives a restart. The story keeps every answer to a gateway, and delivers them all to each later run. Either half of the check can be removed alone, and a story fails for each.
  - No seed can reach 38, because the workloads send guards only together with writes. The story speaks the wire format itself.

## Coverage

JaCoCo over 1,000 seeds, before blobs and waiting takes were added: lines missed were 12 of 1,421 in the store, 6 of 557 in the hub, 15 of 459 in frames, 54 of 1,063 in the replica and
105 of 832 in the client's transactions. The misses were mostly size limits, access control, the blocking API, `awaitChange`, frames in several parts, paced checkpoints, a checkpoint found corrupt while
being served, and `force-rejoin`. We added workload or faults for `awaitChange`, large values, pacing and corruption under a running server, and did not measure again.

## The search before 0.6.0

30,000 new seeds were planned. The machine was so busy that a seed took several seconds of processor time, and the search got less than a core. So 4,801 ran. None broke a promise of safety, but [one call waited too long](../../bugs/a-newcomer-is-passed-in-its-second-try.md), and [one cluster did not settle](../../bugs/a-healthy-cluster-does-not-settle.md). The counts are those of each last report.

| Commit | Plain | Harsh |
|---|---|---|
| a3e8d30a7 | | 2 from 1,200,000,000 |
| That, with whole groups as keepers | 40 from 11,900,000 | |
| 5bec33dc8 | 213 from 12,100,000 | 244 from 1,200,100,000 |
| 222217444 | 121 from 12,200,000 | 116 from 1,200,200,000 |
| 8f176e037 | 2,193 from 12,300,000, of which two failed | 1,872 from 1,200,300,000 |

The plain search on 5bec33dc8 ended by running out of 3 GB, and the harsh one then held 136 clusters. A thread keeps its last call to each connection until that ends, and a killed process's never does. Each seed now has a thread of its own, and after 120 seeds two threads held two clusters.
