# Changed tests

When a fault test fails, the system is mended, and not the test. A test may change only if it was wrong, and the new one must be as strict. This page lists the fault tests and judges whose
demands, timing or workload changed while the [bugs](../../bugs/README.md) were fixed, with the verdict of a reader who wrote none of the changes. Verdicts are from reading the changes, unless they say what was run.
Not listed are new cases, and changes that only follow a new signature, message layout or version number.

## Put back

| Test | The change | Verdict |
|---|---|---|
| `RecoveryUnderLoadTest.votesAreNotChasedWhileAllOfThemAreSlow` | It measured for 10 s instead of 2 s, at the same rate. | Looser, as a longer run dilutes a burst of chases. It passes with its old limits, and has them again. Time rounds have since lowered its floor, as the next table says. |
| `MoveThatFillsTheHeapTest` | It wrote 60 s after the order, where the first reproduction waited 300 s. | Stricter about recovery, but blind to a heap that fills later. It now writes at both times, and passes. |
| `long-transactions.test.ts`, a body of over 10 s | The expected failure gave way to a body that says that it is long. | Looser, and the old test was not wrong. It is back beside the new one, as [an expected failure](../../bugs/turns-and-gateways-in-typescript.md). |
| `SlowHandoffsTest`, a script that connects anew | One script with about six tries became 15, each of which must be served, about as often as the others, in one group and in two. The deadline went from 0.7 s to 1.2 s. | Six lots can all lose, so the larger sample is right. The longer deadline was looser: at 0.7 s the old test and the new one both failed when they were run. The [system is mended](../../bugs/new-connection-starves.md), and it runs with both deadlines. At 0.7 s an unknown outcome counts as a try that was not served. The old test was run once more, and passed. A further reader, by reading the final form: it is stricter as a whole, and looser for a single script. The old demand of a commit in four rounds is now made of the average of 15 scripts, which no longer pause between tries, and each one has 150 s more. A lot can promise no more than that, and promise 53 sets no time. The fair share, the even crowd, the reasons and the second group are new demands, and the unknown outcome is excused only from the new check of reasons. |

## Looser, because the system now does something else

| Test | The change | Verdict |
|---|---|---|
| `LongMoveTest`, the busy share | It accepts a move that is called off. | It still allows no failed transaction. That such a share does not move is the [fix's cost](../../bugs/a-move-fails-the-writers-of-a-busy-share.md). |
| The simulation's `Port` | A deletion may fail because it has spared a new share of the name. | Bounded: once for each deletion that had no answer, and the old share must then be gone. |
| `ConnectionHealthTest` | A degraded view counts as up for 10 s instead of 2 s. | The old limit was itself a reported bug. A connected view that stands still must now be down too. |
| `ConnectionTest.theWrongClusterAtEveryAddressEndsTheConnectionForGood` | One wrong address no longer ends the connection. | The old test demanded the bug. Both cases are now tested. |
| `BackupTest.whatIsMovedOutOfAShareThatIsThenDeletedIsInTheCut` | It expects the cut from before the move. | Either cut is whole, and it still demands exactly one box. |
| The simulation's `Intruder` | It sends no opens on a shortcut, which the gateway now takes for malformed. | It no longer tries that message, so `AccessTest.aShortcutThatOpensAShareIsClosed` now does. It sends more kinds of others than before. |
| `long-transactions.test.ts`, a body of over 10 s | It was an expected failure. The body now says that it is long, and a second connection that is silent for as long must commit once. | It demands less: a body that says nothing still costs the session. No gateway can tell it from a dead process, and the wire format promises to drop those. |
| `RecoveryUnderLoadTest.votesAreNotChasedWhileAllOfThemAreSlow`, for [time rounds](../../bugs/views-against-real-time.md) | Eight writers must make over 34 commits in 2 s, and not 40. They make 39. The old limit allowed a call 400 ms, and the round before its attempt adds two hops of 30 ms. The limit on chases is as it was. | The old floor was the pace of a protocol with one round trip less, which is the fix's recorded cost. The new pace is as strict: it leaves 11% of slack, where the old left 14%. But over 2 s it failed in 2 of 100 shifted starts (33 to 42 commits). It is now taken over 10 s, at the same rate (186 to 201 commits, against 173). Chases are still limited over the first 2 s, and now also over all 10. With a fixed patience the test fails, with 153 chases against 4. A further reader, by reading: the limit on chases, which is its subject, is stricter. The floor is looser, at 17.3 commits a second for 20, and over 10 s it would miss a short stall. The old floor was not wrong for the old protocol, and the new one gives up only the 60 ms that the fix costs. |
| `OrderOfTimesTest.aGroupThatOutlivesMostStoresWaitsForThemOnlyOnce`, for [sides](../../bugs/views-against-real-time.md) | Twenty calls had 1.2 s, of which the first waited for 1 s. The first now has 1.6 s, as the lane warns for a second once it knows its side. The other nineteen have the remaining 0.2 s. | Looser for the first call, by at least 0.4 s, and the old limit was not wrong: this is the fix's cost, which its page records. As strict for the other nineteen, which had about 0.2 s before too, so a second wait for the lost stores still fails it. A second person read it, and on real servers saw the first call take 1.7 to 2.3 s, and no call fail. |
| `BoundedMemoryTest`, steady overwrites | It was given a pause of 50 ms between bursts. Without that, history overshot its heap of 256 KB within the heartbeats' delay, and the story then demanded that an admin's delete be taken, which was [the bug](../../bugs/ledgers-are-not-counted.md). | Not as strict, so a second person took the pause out again. The old demand for a delete was wrong at 112% of a heap, but the pause also hid that no id could be resolved there, which is now mended. The unpaced load runs twice: on the old heap with every old check but the delete, and on one of 4 MB with all of them, and with history below two thirds. The overshoot is about 135 KB of outcomes, so it matters only on a heap far below any real one. A third person, by reading the final form: it is looser in one point, and rightly. On the old heap nothing is demanded of the delete, as deletes that are always taken leave history without a bound. The load, the 500 bursts and all other checks there are the old ones, and the run on 4 MB is stricter. No form of this story has bounded the overshoot on the old heap. |
| `LedgerTest`, bytes for each commit | The limit has risen by exactly the four bytes of an attempt's digest. | That is a cost of the fix, and the advice on sizing has it. A second person found it as strict for all that it measured before. |
| `MintingAfterAPauseTest`, `stale-copies.test.ts`, `OutcomesTest.anIdThatWasEstimatedByAClockFarAheadIsRefusedAndNeverSent` | They demanded that an id is born at an estimate after a long pause, and that a wrong one is refused as `INVALID`, which was [the bug](../../bugs/an-id-is-born-in-the-future.md). They now demand that no id is given out then, so still none that has expired. The two tests of the refusal are gone, as no such id can be made. | Sound, by a second person's reading. They still forbid an expired id. They no longer demand that an id can be had after a long pause, which is the fix's recorded cost. |
| `LimitsTest`, three tests of the ration of resolves | They counted the resolves that a gateway took. They now count those for which it asks the groups to keep a record, with the same limits, since [the others](../../bugs/a-full-cluster-lets-outcomes-expire-unasked.md) are answered too. | As strict for writers and admins, by a second person's reading: a fence that reaches the group shows more than a missing refusal did. It was looser for the identity that may write nothing, whose wide fences would have gone uncounted. That person has made it count all of them again, with the old limits. |
| The simulation's `PartialCut` | It demanded a commit also of a transaction that the cut had held up for longer than outcomes are kept, which may be drawn as 1.5 s. A group must refuse such an id. The act now accepts that one refusal, if the id really is older than the retention, and demands a commit under a new id while the cut lasts. With the shipped retention it demands what it did. Seed 1053000436 no longer gets there, but 5 of 200 shifts of its cut did, after 1.6 to 1.8 s, and those now pass. | Sound, by a second person's reading. It excuses only that refusal, only with a shortened retention, and only for an id whose age it has measured. Each one must be made up for during the cut. A short retention no longer bounds the hold-up, which was never promised. |
| `RejoiningTest.aWipedReplicaTakesALogThatIsLongerThanItsLimitAndNotKnownToBeCommitted` | Its two voters are now forced after one has lost its disk. It used to demand that they go on by themselves, which [could lose commits](../../bugs/one-of-two-voters-loses-its-disk.md). It still demands a commit and allows no loss, and still fails if a full log cannot grow. | Sound, by a second person's reading. The full log, the commit and the check against losses are the same, and `LostFilesTest` now demands the opposite of what was dropped. That it fails if a full log cannot grow was not tried again. |

## As strict

| Test | The change | Verdict |
|---|---|---|
| `LimitsTest.aFewUnreadRepliesInEachOfManySessionsAreLimitedToo` | The expected failure had scripted links, which have no queue. The [fix](../../bugs/small-buffers-of-many-sessions.md) is in the port, so the test is now in `UnsentBytesTest`, with real links and the same 50 sessions of 200 KB. Its bound is the port's room, and no longer the room for work. | Checked by a tester, by reading: stricter about the bound, and narrower. The old form could not pass with any fix in the port. The new one demands exactly which two of the 50 stay within 1 MB, and that another identity's older link is spared. But it makes its own account, so no test would fail if the port stopped counting its links, or had too much room. Only runs on real servers show those two. |
| `object-vectors.test.ts`, the vector "negative zero" | TypeScript must give its bytes when it writes over that value, since it [now writes 0 elsewhere](../../bugs/a-negative-zero-in-typescript.md). | As strict as the new rule allows. Reading that vector is checked as before, and so are all other vectors, since `encodeOver` with nothing stored is `encodeValue`. Its writing now shows only that the stored bytes are kept. `collections.test.ts` checks the zero that is written elsewhere. |
| `RaftTest.aCandidateLearnsTheTermOfAVoterThatRefusesItsPreVote` | Both running replicas get the order to force. | That is what `force-rejoin` does. With the remedy taken out, the test still fails. |
| `RaftTest.aFollowerIsServedThoughTheLibrarysSnapshotFellInsideACommand` | The same. | The same demand. It was not run without its remedy. |
| `RaftTest`'s hand-made disks | They have a log beside the checkpoint. | A checkpoint alone now counts as damage, which has its own test. |
| `RejoiningTest.aReplicaWithCommitsThatAForcedGroupLostStops` | Both replicas get the order, and the loss may take 6 s instead of 3 s. | That time belongs to the setup, as a force now waits for better logs. The demand is unchanged. |
| `MovingTest`, two stories of new disks, and `DirectoryTest`, two of an absentee | They replace two voters instead of one. | The old setup was a move that is now refused, which has its own test. The demands are unchanged. |
| `DirectoryTest`, ids after a force | Any higher id will do, instead of the next. | A force now skips ids. The list of shares is checked too. |
| `LostHistoryTest.putBack` | The gateways are out of reach until the elections are over. | Otherwise they would stop the groups, and the stories would not meet an unnoticed loss. The demands are unchanged. |
| `LostFilesTest.logsThatHaveLostTheirOldestSegmentsStopAQuietGroup` | The quiet group has commits and a checkpoint first. | The same demand. It was also run with the old workload, and passes. |
| `SeedsTest.aGroupThatIsAddedAmidFaultsServesOnceAllItsReplicasAreUp` | The seed is gone, and `LateFounderTest` tells its story. | As strict. A seed that fails turns into another story with any new message. The story has the same cause, and a second one holds that a replaced disk still counts as lost. |
| `DecoderFuzzerTest` and `LeadingTest` | They build their records, headers and messages with the new fields. | The same demands. |
| The stories of `server/replication` that force a group, and `Storm` | They give the order through `Cluster.force`, which first surveys the logs, as the command does. | As strict: the same replicas get the order, and no demand has changed. But the survey also covers `LostFilesTest.aSecondForceThatOnlyAnEmptyReplicaObeysDoesNotUseALostTerm`, which was run without the rule for the terms of those that a replica meets, and now passes without it. |
| `ForcingTest.aGroupStartsThoughItsOnlyLogNamesVotersThatAreGone` | It sets the floor after its move, and is no longer expected to fail. | As strict. The directory sets the floor with the same command that ends the move, so the old setup could not occur. |
| `ForkedDirectoryTest.aForceCountsAlsoIfItsOrderAtFirstMissesTheReplicaThatWins` | It is gone. | Rightly removed. The story that stays is the same without the second order, so it demands more. `ForcingTest.anOrderThatIsLostAtFirstIsRepeated` has an order that comes late. |
| `LostHistoryTest`, the rollbacks | They also lose the other servers' questions about what those have seen committed. | As strict. The stories are about gateways and processes after a loss that no store has noticed, which is the harder case and still occurs. They were also run with the questions let through and a force wherever a group stopped, with 60 seeds, and passed. |
| `ForkedDirectoryTest.aCopyThatIsOlderThanAllErasIsReplacedWholeAndNeverBuiltUpon` | It demands that the data group stop, and forces it, before its old assertions. | The old story let a group serve that had lost a commit. The new demand fails without its fix. A second person found it stricter: the data group had lost a confirmed commit, so the stop is due, and all old assertions remain. The force comes five seconds after the gateway and its process have returned, so they still meet the other history unaided. |
| `Storm` and `Cluster.force` | The order carries the floor, which the survey now works out as the command does. A new storm forces under a few kinds of fault. At first it spared servers that had left a group while any server was down. | That was looser for no traced reason, and is taken out. Without it 2 of 17,500 seeds failed, both with all servers up, and the system was wrong in both: [an order struck after an election](../../bugs/an-order-strikes-after-an-election.md), and [a former voter led from an old log](../../bugs/a-force-revives-the-voters-of-an-unsettled-move.md). The storm is harder than a cluster in the second, as it never settles a move. The seed for which servers were spared was not recorded. The change to the survey has not been read by a second person. |
| `RejoiningTest.aReplicaWithCommitsThatAForcedGroupLostStops`, and both stories of `OutlivedReplicaTest` | The survey no longer hears the server that is cut off. | The stories need a force that loses commits, and a force [no longer gives up what a surveyed replica knows to be committed](../../bugs/a-force-revives-the-voters-of-an-unsettled-move.md). The assertions are the same, and the old setup has a story of its own in `ForcingTest`. As strict, by a second person's reading. The old setups counted on a force giving up commits of which its survey had heard, which was the bug. Only the survey's hearing has changed, and no wait. The stories cannot pass without the loss, as each demands that the replica with the last copy stops. |
| `OrdersTest` in `server/cluster` | It gives each era a term. | The same demands. |
| `SoleVoterTest.itStaysStoppedThoughNoServerRemembersMore` | The expected failure rolls back all volumes. | Its old story now passes, under another name. |
| `DeletedShareTest.sharesThatComeAndGoLeaveNothingInStoresOrGateways` | It leaves history out of the bytes that it compares. | History is new in that count, and must outlast the shares. |
| `ViewsTest` and `OutcomesTest` in Java | The scripted gateway confirms the view before a second open returns. A bound is denied with its own reason. | The same demands. |
| `ThreadsTest.anInterruptEndsAWaitAsTheDeadlineWould` | It interrupts once the view is fresh. | The old test demanded an answer that nothing had checked. |
| `VersionsTest`, two edits of a list | They add an element instead of swapping one. | They demanded a loss of fields. The swap has its own test. |
| `frames.test.ts` | A live query is first told that it has no result. | The list of results is still exact, and has no half of a commit. |
| `transactions.test.ts` | A long label is refused instead of cut. The limit on items is tried with two counts. | The old case of items is kept, and the refusal is tested. |
| `shortcuts.test.ts`, a new token | It dials `wss:`. | A token is no longer sent in the clear. The same demand. |
| `DeletingTest`, `ApplierTest`, `LateOrdersTest`, `ForgeryTest` | They follow new commands, a new reason, a new layout and a new file. | The same demands. |
| `LateOrdersTest.aDeletionThatIsRepeatedOnAnotherConnectionLeavesANewShareAlone` | The repeat names the share's id, as the first call's failure says. | A bare repeat cannot be told from a new call, so the old test asked for a guess. The story and the demand are unchanged, and it also demands the advice and the answer false. It says nothing of bare repeats, which still delete. |
| `LateOrdersTest`'s tap | It also lets the note pass that comes before a deletion's ticket. | That took the place of a read, which passed too. The deletion itself is still held up. Otherwise no ticket would be drawn, and the stories would be empty. |
| `ViewsTest`, `SecondOpenTest`, `orders.test.ts`, `deleted-share.test.ts`, `DeletedShareTest` | The scripted gateway answers the `Keep` of a `create`, and a location has an id. | The same demands. The TypeScript test of calling off one's own deletion now demands a `Keep` of every creation. |
| `NobodyStarvesTest`, a body of 3 s | It was an expected failure that demanded a commit. It now demands `TOO_SLOW` after the second run, a commit once the body says that it is long, and exactly one write. | The old test demanded what [promise 57 forbids](../../bugs/slow-writers-run-out-of-time.md). The fix's author and a second reader agree on that, and the second wrote the new test. A third, by reading: it no longer demands the commit, and rightly, since the guide promised this refusal before these fixes began. The new test is exact about the reason, the advice, the time and the one write. So the verdict of no bug holds for the body of 3 s. The page's figures for distant writers were not checked. |
| The act `ForcedMoves` | Three in ten runs force the directory instead, and half of those a group as well. Its orders come from an operator's tool, which a gateway takes while no group has a leader. The judge is the same. | As strict, by a second person's reading. The judge has only a longer message, and the old story has the same faults and waits, though it now gets seven runs in ten. One gap is in the new story: where the directory alone is forced, no commit may be lost, but those begun in the first 1 to 3 s are not checked. |
| `VersionsTest.aPutOfWhatWasReadKeepsAnUnknownConstantAndAnOverwriteReplacesIt` | It is new, and holds the verdict that a `put` of `UNKNOWN` which keeps the stored constant is [no bug](../../bugs/an-unknown-constant-copied-alone.md). | Another person agrees, by reading. objects.md promised before these fixes that the constant is kept until the program writes another, and a write-back is the same call. The price is that a program which means `UNKNOWN` itself gets no error in this one case, and must use `overwrite`. No old assertion changed. |
| The gateway's `Scene` | Its stores ignore a lane's warning. | No assertion changed. |
| The gateway's `ScriptedLeader` and `CommitsTest` | Votes name an attempt with its digest, as real ones do. | No assertion changed. |
| `LateOrdersTest.withoutTheDirectoryAShareCanBeOpenedAndItsCreatorIsToldWhatIsDown` | It demanded that `create` of a share that exists fails, which was [the bug](../../bugs/create-needs-the-directory.md). It now makes the same demands of a `create` that names a new share, and has been renamed. | Sound, by a second person's reading. |
| `VersionsTest.aGuardOnAWholeNumberHoldsForAScaleThatTheCopyHasYetToShow` | This expected failure demanded a read of the key, or a guard that the leader finds true. [The cure](../../bugs/a-guard-trips-over-a-new-scale.md) is neither. `GuardOnANumberTest` and `WidenedNumberTest` now demand that the call commits, and a new expected failure has the view that lags. | As strict, by a second person who read and ran the new tests: the same case must now commit, and the lag still shows. Two passing tests demand `GUARD_FAILED` from a view that stands still, so a full cure must change them. |

## Stricter

| Test or judge | The change |
|---|---|
| `MovingShareTest`, a forced target | It demanded that the share be served empty, which hid the loss. Now `status` must name the share, and the old checks follow on the share made anew. The source's story is as it was. |
| `LostMoveTest`, `OutlivedReplicaTest`, `LostFilesTest` | Their stories share helpers, and have more cases. |
| `DeletedShareTest` and `deleted-share.test.ts` | A commit whose verdict was lost must be reported, and may no longer end unknown at once. |
| The audit's `Aftermath`, `Service` and `DoctoredRecordTest` | Two excuses for failed calls are gone. The pilots also probe old handles. |
| The simulation's `Port` | A share that `create` has returned after every deletion had ended must stay until the next begins. |
| `WatchersTest`, a live query that does not catch a doubt | It demanded that the listener hear nothing, which was the bug. It now demands that the result be withdrawn. |
| The simulation's `Model` | An abort for a guard must rest on fresh reads. |
| The simulation and `Storm` | They have more faults: files that lose their ends, copied folders, failed syncs, twins and forces. Harsh seeds have longer ones. New faults draw new numbers, so **a seed no longer plays the run that it once did**. |
| `SeedsTest`, a deposed leader without a copy | The seed is gone. `DeposedHolderTest` tells its story, and fails without the same fix. A second person read the story, which is stricter than a seed. |
| The harsh seeds | A quarter of them end with one more act, `ForcedMoves`. What they play before it is unchanged. |
| `GatewaysInAnOutageTest` and `ReachableServerTest` | Processes must find the stores in 8 s and not 120, and in 10 s and not 20. |
| `routes.test.ts` | Its connection may learn gateways, as in Node, and its links note their whole address. |
| `connectByProxy` in the TypeScript tests | It keeps to the given address, or the process would go round the proxy that the test cuts. |
| `TurnsTest`, many wide tickets | It multiplied the numbers of queued tickets, which only a refusal could meet. It now has the same tickets placed anew, and holds the counted steps to the same limit. A second reader agrees that the old one demanded one kind of fix. The new one trusts the leader's own count, so the reproduction was also run on a real server. |
| `BackupTest`, a share that comes and goes | Its program ran inside the backup's calls, where it would wait out any hold. It now runs beside them, still once before each list unless it is held, and must itself succeed. The backup has 30 s where it had 2, and fails without the hold all the same. A second person read it: the old form let no backup pass that holds orders back, and the new one has the same demand. |
| The audit's `Service` and `DoctoredRecordTest` | `Aftermath` is gone, so no refusal as overload is excused over 5 s after an outage. |
| Torture's `Referee` and `Rig.awaitSettled` | The referee excuses an overload only if the status had one before the round, and the rig excuses none. Both wait 90 s for one status without an overload, and one is shown for 5 s after a refusal. So a busy machine fails them only if it refuses calls at least every 5 s for 90 s without faults, which in CI is at 90 calls a second or with no load. |
| The simulation's `Model` | A writer must have a later time than any commit that was confirmed before it began, unless a gateway served one of them without a majority of the stores. |
| The simulation's `Reshuffle` | Its faults for messages about moves and deletions also strike `NoteDeletion` and `Vouch`. A second person read it, and found it sound. |

## Tests that failed now and then

| Test | The change | Verdict |
|---|---|---|
| `LargeTransactionTest` | Its servers reach each other directly. The proxies ran in the test's own process, which also builds and checks 18 MB, and whose pauses were real cuts. | As strict. It injects no fault, so it used the proxies for nothing. Its workload, its limits and its demand of no election in any group are unchanged. It was run, and passes. |
| `GroupWithoutMajorityTest` | The group's replication is lost from the moment at which its part of the commit is on the wire, and not from before a cold first call. So the gateway is never that group's leader. | As strict. The old setup raced the leader's stepping down, and a refusal was then right. The loss begins before the part is delivered, and no demand or limit has changed. In a run, the gateway was the same server as under the old rule. |
| `shortcuts.test.ts`, a main session that enters another era | It clears what the gateway has been sent before the new era, and not after. A redial whose random pause was under 1 ms had its bookmarks cleared too, in 8 of 301 runs. | It passed 1,001 runs, and fails without its fix. A second person agrees that the old order raced. The new one alone would also accept bookmarks from the old session, so it now demands a new dial too. |
| Torture's `Referee`, again | Before the first fault it watches the load for 5 s, and excuses overloads if it sees one then. It used to look once, before an overload could show, so seeds 912 and 914 failed on six cores that the load alone was too much for. | Looser than the form above, and stricter than the one that excused every overload. The person who checked the promises proposed it, and did not write it. Another who read it finds it sound: it excuses only what showed without any fault. A machine that turns busy only later can still fail it. The proposer has read it too, and seed 914 passes on it. One overload in those 5 s, as of cold processes, excuses all later ones, and the diary does not say so. |
| `TroubledStormTest.aTransactionThatRunsOutOfTimeIsToldOnWhatItLost` | A newcomer may now win its lot and commit in time, which failed the test for one start in 60. It now judges the first of up to five newcomers that does not commit, by the same assertions. | As strict, by a second person's reading. The old test was wrong to take for granted that a newcomer loses, which nothing promises. Only a commit is passed over, so an unknown outcome or a refusal still fails it, as do five commits. The deadline and the assertions are the same. |
| `SlowLinkLimitsTest.anOpenWhoseDownloadIsLostFailsAtOnce…` | Its 2 MB are two objects, and not 2,000. A download of small objects is [no longer lost](../../bugs/open-on-a-link-that-breaks.md) with its link, and that open now succeeds. The timing and the demands are the same. | As strict, by a second person's reading. The old load now opens, which is the fix. The new one still loses its whole download, and must fail as soon, with the same words and as fresh a view afterwards. |
| The simulation's `Nemesis` and `HostileMessages` | Half the runs also break links in the middle of downloads, and hostile hellos have resume points. Both draw from the dice, so each seed is now another run. | As strict, by a second person's reading. No fault or check is gone, and the new fault ends with the others. A seed that once showed a bug need not reach it any more. |
| `WatchersTest.aCommitThatWasInDoubtIsGivenWholeAndOnce` | Another commit's abort now comes in a frame before the commit's first half, and not in the same one. An abort [is now a catch-up](../../bugs/a-watcher-keeps-a-container-twice.md), which would take the held-back commit with it. The demands are the same. | As strict about the late commit, by a second person who ran both forms. The old form now fails, as it gets a marked catch-up and no commit, which the promise allows and the fix's page records as a cost. That an abort is not told as a commit now follows from its being a catch-up. |
| The simulation's `Watch` | It also keeps two copies, one from `changes` and one from `commits()`, which must agree with each snapshot, doubts included. It draws nothing from the dice. The judges of the audit, torture and bench are unchanged, but see a few more catch-ups, in which no commits are named. | Stricter, by a second person's reading: checks were only added. The copies are of maps alone, and are compared at the end of a call, so they miss a wrong order between two commits that write different keys. |
| `NettyMeshTest.aSecondServerWithOneId…` and `aServerThatWasReplacedWhilePaused…` | The server that judges the twins now knows its cluster, since one that does not [ends nobody](../../bugs/two-clusters-servers-pass-for-twins.md). The demands are the same. | Checked by a tester: as strict. Each gains one line of setup, and no demand or limit has changed. They no longer cover a judge without a cluster, which is now meant to end nobody, and has a test of its own. |
| `LostDrainTest` | Its store now [needs only a restart](../../bugs/a-forced-directory-forgets-a-drain.md). One test demands that advice in place of the warning, which `ForgottenDrainTest` demands of a store that stays stopped. The other, a former expected failure, restarts the store before it demands leaders. | Checked by a tester, by reading: the first is as strict, and forbids any advice to empty. The second now allows a restart, which is the documented step. The old warning is still demanded where it applies. |
| `OrderOfTimesTest.norIfTheEarlierCommitIsResolvedOnAThirdSide` | This former expected failure awaits the `resolve` until its deadline, and not for 5 s, since [it now ends unknown](../../bugs/views-against-real-time.md). It loses only the writer's votes at the third store, so that a second story can read there. The demand is the same, and it still fails without the fix. | Checked by a tester: as strict. The demand on the views is the same, and it fails on that demand if the ledger keeps no groups. It does not look at what the `resolve` answers, and did not before. |
| `LargeTransactionTest`, again | Its servers have a fixed heap of 1 GB, claimed at the start as `hawser server` does, and not one that grows to 8 GB. Growing [can stop a server's threads](../../decisions/replication/busy-replicas.md#a-heap-that-grows) for a second and more, after which an election is right. The workload, the limits and the demand of no election are the same. | Checked by a tester, by reading and one passing run: as strict in what it demands, with less heap. The old setup was wrong, as it forbade elections on servers that can really stand still, and `hawser server` never runs so. Where only private memory gets huge pages, the setting also changes the collector from ZGC to Shenandoah, as it does for `hawser server`. Growing heaps, as in `cluster up`, are no longer covered. That growth caused the failure in CI is likely but not shown: one of two sampled failures had it, and the old form did not fail beside the 47 passes. If it fails again, look for another cause. |
| `VersionsTest.twoUnknownConstantsCanBeSwapped`, an expected failure | A swap alone [is now refused](../../bugs/an-edit-loses-an-unknown-constant.md), which a new test demands. The expected failure now swaps in an edit that also changes something else. | As strict about lost data, by reading: a passing test demands that the old call is refused, and the expected failure demands an exact swap. No test asks any longer that a swap alone succeeds. The refusal is tested only on an object that has every field, and a tester found that it did not hold without one. |
| `IdsBesideALostGroupTest.lookingForACommitWithoutTheDirectory…DoesNotShutTheId` | It now takes group 1 away as well as the directory. With the directory alone it demanded the *unknown* that [was the bug](../../bugs/resolve-needs-the-directory.md), against the expected failure beside it. Its demands are the same. | Checked by a tester: as strict for the search, as it fails if that fences. With the directory alone the id is now meant to be shut, which `anUnusedIdResolvesWhileOnlyTheDirectoryIsDown` demands. |
| `SlowLeaderTest.aServerThatTurnsSlowLosesTheLeadAndThenDelaysNobody` | It measured one second, with logs of 100 entries. Those keep overtaking the slow server, which then fetches checkpoints, and the rate dips for 0.3 s when these reach a certain size. The old code had that dip in nearly all of 31 seeds, just after that second. [Larger outcomes](../../bugs/views-against-real-time.md) brought it 1.4 s sooner, and 7 of the 31 failed. With checkpoints as far apart as they are shipped there is no dip, and 20 seeds gave the same rates before and after. The story now demands the same 80% in each of three seconds with those, and a second story demands it of the three together with tiny logs. | Checked by a tester: stricter with the shipped checkpoints, but **looser with tiny logs**, where one second may now fall well below 80% if the other two make up for it. The old demand fails narrowly: the seconds have 257, 290 and 290 commits against a calm 324. With no groups in the ledger they have 290, 266 and 291 against 326. So the dip was there before, and is now earlier and, by whole seconds, a little deeper. A lasting slowdown fails both stories. The other seeds were not run. *Since then,* `norForAMoment` makes the old demand with tiny logs of each of eight seconds, as an expected failure of the [open bug](../../bugs/planned-changes-on-busy-cores.md) that has the brake. Checked by a second tester: it keeps the old demand on record, and fails for the stated reason (257 where more than 259 are due). But it makes up for the looser story **only in part**, as an expected failure is as content with a deeper dip. With tiny logs only the sum holds a single second up, to about 40%. A passing floor for each second, such as 75%, would close most of that gap. As that tester advised, the passing story now also demands 75% of each second. |
| `RivalOfARecalledDrainTest` | The [expected failure](../../bugs/a-forced-old-replica-beats-a-recalled-one.md) has lost its mark, and shares its setup with three new stories. The other stores now run on behind a cut while the old replica is forced. It demands that both commits succeed, that the count rises by one, and that `status` names the stopped replica. The old form is back beside it as `soItDoesAfterAPowerCutOfAllServers`, with its faults and demands unchanged. | Checked by a tester: stricter, as the old form passed if either commit failed. The old form, without its mark, also passes on the fixed code, with both commits confirmed. |
| `RivalOfARecalledDrainTest.aFurtherForceLosesNothingIfServersFailWhenTheSidesMeet` | The expected failure has lost its mark. Its faults are the same, but the further force is now [refused](../../bugs/a-forced-old-replica-beats-a-recalled-one.md). So it demands that refusal and its reason, switches the forced server off, and forces again. It demands the same count as before, and again once that server has returned. | Checked by a tester: as strict. The faults and the count are the same, and it fails if the first force is obeyed. It no longer demands that one force is enough, which is the fix's recorded cost. It adds the refusal, its reason in `status`, and the return of the forced server. |
| `RivalOfARecalledDrainTest.statusDoesNotAdviseGivingUpWhatARightlyForcedGroupHasConfirmed` | The [expected failure](../../bugs/status-advises-giving-up-a-rightful-force.md) has lost its mark. It forbids "two histories" in place of "To keep those commits, switch off", and demands "has stopped". | Stricter. The old words came only in the message about two histories, and are now gone from it, so the old assertion could no longer fail. The story is the same. The second assertion adds nothing, as `assertNothingIsLostBy` already demands the stopped replica. |
| `ForgottenDrainTest` | The lost group of `loseAnAddedGroup` now holds a share, and the other shares get later commits. The [former expected failure](../../bugs/a-forced-directory-forgets-a-drain.md) also demands that all of those are kept. | Checked by a tester: stricter, as it only adds demands. All eight old stories, without the mark, also pass on the fixed code. |
| `VersionsTest.noneOfThemCanBeChangedOrRemoved` | A change to the value of a key that stands for several went to the first of them, which [could be the wrong one](../../bugs/keys-that-are-read-as-one-share-a-value.md). The test now demands a refusal. | Checked by a tester: as strict. The old demand was the bug. It still demands that the first value is shown and that a removal is refused, and the story before it demands that an edit beside the key commits. A real server gave the same refusals, and kept both entries. |
| `VersionsTest.anElementThatMayHaveBeenRebuiltIsRefusedRatherThanStripped` | The put that removes one stop now keeps the other as it was read, and does not build it. That call [could keep the wrong element](../../bugs/a-built-element-takes-the-fields-of-another.md), and a new test demands that it is refused. The assertions are the same. | Checked by a tester: as strict about lost fields. The refusal, the unchanged object and the last state are demanded as before, and the last put still shows that a built element keeps the fields of an equal one. It no longer demands that the old call commits, which the fix gives up on purpose. A real server refused a call of the old shape, and took one of the new. |
| `OrderOfTimesTest.norIfACallOnAThirdSideHasReadIt` and `norIfACallThereHasWrittenOverIt` | These [former expected failures](../../bugs/views-against-real-time.md) have lost their marks. Each runs as before, and again with a gateway that is 4.5 s late, since the hold of the verdict alone makes the first case pass. The demands are the same, and all four cases fail without the fix. | Checked by a tester: stricter. The case with 1.8 s keeps its steps, its waits of 4 s and 6 s, and its demands. On the commit before the fix, all four cases and the new story of a move failed on the wrong view. |
| `collections.test.ts`, waiting takers, and `WatchingTest.waitingTransactionGivesUpAtItsDeadlineAndLeavesNothing` | Their calls wait in vain for 2 s, and not for 50 and 300 ms. "Nothing changed" is now said only once a real server has confirmed that the copy is current. On an overloaded machine that took the first over 50 ms, and its refusal as stale was right. The demands are the same. | Checked by a tester, by reading: the old limits were wrong, as the guide allows that refusal and promises no time for the check. The assertions are the same, but the tests are **looser in one point**. Within 2 s an ordinary fresh view confirms the copy, so they would pass without the check of the reads that a short wait sends. `StaleJudgementTest` and `stale-copies.test.ts` still demand that check, of a scripted gateway. |

## Tests that were only reshaped

`NarrowServerLinkTest`, `SlowHandoffsTest`, `BackToNormalTest`, `HotKeyBacklogTest`, `ForcingTest`, `HeartbeatsTest`, `LedgerTest`, `deleted-share.test.ts` and `edits.test.ts` lost lines when they were adapted to later fixes. A second person read those changes, and found each test as strict as before.
A tester read the later changes to `LimitsTest`, `HeldBytesTest` (once `PartialMessagesTest`), `PathsTest`, `CutOffGatewayTest`, `LatestTimesTest` and `LargeSharesTest`, and found each as strict or stricter: they follow new signatures, move a setup unchanged into helpers, add cases, or take the mark off an expected failure whose demands stay.

A second person also read the additions to `FallingBehindTest`, its scripted helpers and the simulation's `Meshes`, and found the old cases as strict as before.
