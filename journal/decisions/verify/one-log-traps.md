# The traps of the one log

**Status: current.**

## The problem

The design of [the one log](../store/one-log.md) came with a list of mistakes that it invites. Only some had been planted, so a clean sweep said little about the rest.

Each now has a patch in [traps](../../traps), and `journal/traps/run.sh` plants it. A seed below is the first that failed, counting from 1, and changes with the code. Traps from 200 on ran on about 706b9dea, and the others on fc761cfd.
"Invariant" means that the product's own check, or an exception, stopped a replica before an oracle could see harm.

| Rule | Trap | Caught by |
|---|---|---|
| Nothing uncommitted leaves the leader | 200: a verdict. 201: returned values | Seed 25, both: the replay differs |
| | 202: a failed guard | **None of 60 seeds.** `UncommittedBatchTest` is new for it |
| | 203: grants, copies and feeds | Seed 1: servers never get ready |
| A deposed leader drops its table | 205 | Seed 1: invariant |
| The table has the writes | 100: reads. 102: guards | Seed 1, both: invariant |
| | 213: computed updates | Seed 5: the replay differs |
| And the outcomes | 206; 207 for plain attempts | Seeds 4 and 13: a commit is in the feed twice |
| And the fences | 104 | Seed 16: aborted read |
| And the marks | 209; 106 for a new leader; 163 for plain attempts | Seeds 1 and 3: invariant. Seed 1: a duplicate |
| And the seals | 109 | Seed 36: invariant |
| | 208, for plain attempts | **None of 60 seeds.** `DecidingAheadTest` |
| Returned values stay with the outcome | 210 | Seed 1: a resolve lacks them |
| Ordered structures lag | 101: ranges. 103: places in lists | Seeds 1 and 4: the replay differs |
| | 107, 108: writes of earlier terms, or of an arriving share | Seed 2: a cycle. Seed 15: divergent read |
| | 211, 212: unique values | Seed 1, both: a duplicate |
| A refused proposal voids all later ones | 214 | Seed 3: invariant |
| A no that could turn into a yes is logged | 105 | Seed 38: aborted read |
| A new leader first applies the log | 215 | Seed 1: invariant |
| A follower feeds only what is committed | 204 | Seed 1: invariant |
| And nothing while it rejoins | 216 | `FollowersFeedTest` |
| A read-only commit needs the leader's proof | 15 | Seed 3: an honest read is refused |
| So do an open and a view's age | 235 | Seed 27: an age is understated |
| Both wait for prepared writers | 16 | `LatestTimeTest` |
| So does calling a bookmark lost | 217 | The fifth harsh seed: the cluster stops |
| The step to two groups is logged | 79 | Seed 10: times are out of order |
| | 80; 81 and 82 | `OneGroupTest`; `TimeRoundsTest` |
| A merge hands over outcomes, fences and floors | 218 | Seed 54: aborted read |
| And eras | 220 | Seed 29: nothing commits |
| And the time | 219 | `RetiredGroupsTest` |
| An old log's tail is kept | 221 | `DecidingAheadTest`. `OlderFolderTest` passes with it |
| One unknown pins nothing | 222 | `DeliveredOutcomesTest` |
| Floors replace outcomes, and are saved | 224, 223 | Seed 1, and the third harsh seed: aborted read |
| History is data too | 225: it is not fetched. 182: a replay skips it | Seeds 8 and 6: the feed fails |

`DecidingAheadTest`, `TimeRoundsTest` and `RetiredGroupsTest` are unit tests. The others that are named run whole servers in the simulation. Where only a test is named, seeds were not tried.

## What this does not show

- "One group is one fate" is about pauses and memory, which the simulation cannot see.
- No trap makes only a grant or only a copy leak, since their code cannot reach the table. 203 and 204 are cruder than the mistakes that they stand for, and so is 15.
- Random seeds seldom catch 16: it survived 80 and 380 of them, and once took 271. Its harm seems to need a second prepared attempt that holds a view just short of the first one's time, and the stories that tried to bring that about passed with the trap. `LatestTimeTest` therefore looks at the times that the leader names.
- The older traps for several groups were not run again. Nine no longer applied, and were rewritten without a run.

## Traps that planted nothing

Three first versions survived, and each time the trap was at fault. 205 reused a table only if no batch had been applied since. 206 left the ids of plain commits in the table. 222 let an origin's first range through, and the story's unknown is its first call.
A story that we wrote for 206 passed with the trap too, so we dropped it.

## Leases

`LeaseAudit` runs in a third of the seeds. Three controllers vie for two cranes, and record lifts that require the lease, often in another group. Amid a call they freeze, are cut off, go unheard, die, close the lease or delete its entry.
The feed, which is itself judged, gives the order of their commits.

| Trap | Caught by |
|---|---|
| 230: `require` accepts another's entry | Seed 2: a lift by one who is not the holder |
| 231: the end of a lease is not guarded by its note | **None of 60 seeds,** before entries were deleted by hand. `LeaseTest` has a new story |
| 232: keeping a lease does not prolong it | Seed 2: a healthy holder loses it |
| 233: a holder that was never heard is never found | **None of 60 seeds,** as the last holder makes the leader read its share. `LeaseTest` |
| 234: the note stays | Seed 2: a lease outlives its holder |

Its first 900 seeds had three failures, all with the same message. The one that we traced was the audit's: a fault of its own went on while it demanded that a holder be heard.

## Renewed for 0.5.0

29 traps no longer applied or compiled. Each was renewed and run, and each is caught. Trap 7 is gone, as appends now share their mark by design. The others were only compiled, apart from 16, which is still caught.

| Caught by | Traps |
|---|---|
| A seed below 30 | 3, 10, 12, 13, 14, 15, 19, 22, 24, 60, 106, 108, 209, 232, 234 |
| A seed below 100 | 62, 109, 226, 235 |
| The test that it names | 32, 40, 41, 49, 65, 80, 82, 166, 231, 233 |

Two survived in their old form, as each rule now has a second place, and so they take that out too. 62 survived 250 seeds, since a leader also raises its time when it decides an arrival. 234 survived 80, since any delete of an entry now deletes its note.
