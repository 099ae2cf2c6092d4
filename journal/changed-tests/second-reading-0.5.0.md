# A second reading of the tests that changed up to 0.5.0

The reader wrote none of these changes. Verdicts are from reading, unless they say what was run.

## Those that were loosened before 0.4.0

| Test | Verdict |
|---|---|
| The scenario `feed-after-loss` | Undone. It again creates a consumer among the commits that are lost, and demands its error. Seeds 8300 and 8301 pass on real servers, with one group and with three. It now reads into a file, as [a pipe acknowledges nothing](../bugs/changes-skips-what-a-pipe-took.md) |
| The scenario `leases` | Undone. Its shares move all the time again. Seed 8301 passes with three groups, through 125 orders to move and six faults |
| The scenario `outage-ids` | It was never changed, and still fails: a refused call's id resolves as expired. The promise had been narrowed instead, for ids that the library made and whose outcome it has delivered. The answer is not false, and the caller has the outcome. With an id that the program minted, the same seed passes |
| `IndexAudit` | The wider window is the right one. A refusal has no time, so a commit in other shares cannot bound it. Every commit in the index's shares still does |
| `edits.test.ts`, `IdsBesideALostGroupTest` | Undone. Each has an expected failure again, beside the test of the refusal |
| `Disaster` | Looser than 5 s, and as strict as the manual. Both seeds pass on the commit before the change, as they take another course there, so its reason is still only from reading |
| The check after a recovery | It was looser, as the call after an id that had expired got the whole time again. Both calls now share that time |
| `FeedAudit` and the forger | As strict. [The judge](history.md) no longer needs a quiet cluster |
| `Site.list` | Undone. `DeletedShareTest.aDeletionWaitsForACommitInDoubt…` demands that `list` leaves out the share, and fails without the gateway's filter |
| The console's `boxesIn` | Still blind to a pending box beside its confirmed self. The seeded test in `pending-orders.test.ts` checks that for the library |
| `LostMoveTest`, `LossCheck`, and a sole replica whose history hangs | They stay. The first and the last gave up serving in order to lose nothing. The second excuses [an open bug](../bugs/a-recovery-names-only-some-torn-commits.md) |

## Those that failed now and then

| Test | Verdict |
|---|---|
| `BusyGatewayTest`, `GatewayAffinityTest` | [Both are traced](core.md). The first is stricter, and the second demands the same of its fault |
| The scenarios `restore-at` and `http-ids` | Their seeds 8300 and 8302 pass with three groups. The first failures were not recorded well enough to trace |
| Seed 1100400599 | The oracle allowed one refusal for each delete without an answer. Since `51508e84` it allows any number, which no page had listed. That is looser, but no promise has such a count, and the delete by id that follows must work |
| Trap 16, and the proof behind opens and ages | They now have [traps that are caught](../decisions/verify/one-log-traps.md) |

## Those that changed for 0.5.0

Not listed are new cases, new signatures, and expected failures that only lost their mark.

| Test | Verdict |
|---|---|
| The 83 lines that `FeedTest` lost | Nearly all are helpers that moved to `FeedStory`. The rest are [three listed changes](history.md). Two had demanded a bug, and the third gained a demand |
| `FeedTest.norOnTheWordOfAStore…` | It proves its name: all three cases fail if `GroupCoverage` goes by one store. But it passes without its own first fix, the 2 s for which a store listens, as the gateway no longer rests on that |
| `CsvTest`, the row with `1.10` | As strict. It demands every digit, where it demanded a refusal |
| `CsvTest`, the seeded tables | It was looser. A table in doubt is now imported with no option, and nothing checked what it then stored. It now demands each cell's text or its right number |
| `RequestsInEveryStateTest` | It was looser, and unlisted: `status` was asked by a new connection. It is again asked by the busy one too, in all the states that it had. In the new state with heaps of 8 MB, that one's seventeenth request is refused as overload |
| `BulkCopiesTest` and `ContinuousBackupTest`, on references | As strict. They name the rule, and one demands the refusal without it |
| `BulkCopiesTest`, on leases | As strict. The former holder is still fenced, and both halves are compared |
| `ContinuousBackupTest.aMomentOfAnAbsence…` | It waits for the backup before it revokes, where either could come first, and also demands a consumer. As strict |
| `LargeSharesTest.sharesThatFilledThirtyStores…` | A perfect packing is no promise. But it allowed 6% more, and so would not have noticed a worse search. It now also demands the 1.1% on which the room of a restore rests |
| `ApplierTest`, on appends, and `ContentionTest`, on adds | They demanded bugs. Each still demands the rule that is left |
| `Model.checkOrderOfTimes`, `TimeOfAReadTest`, `KeyTypesTest`, `UnseenWritesTest`, `FullDisksTest`, `frames.test.ts`, `KotlinTest`, `SlowLinkLimitsTest` | Stricter. Each keeps its old case |
| `PastAudit` | Stricter about answers. It allows a refusal, but only after stamps have gone back by 10 s, and with the right time |
| `WholeHistoryTest.oneEarlyStamp…` | It allows no wrong answer, as before. For the same share it demands a refusal in place of an answer that another promise forbids |
| `pending-orders.test.ts` | Looser about time by design: queries wait until the call ends, and not for a second. Stricter about what they show |
| `write-paths.test.ts` | Its workload was eased to pass a check that refused correct programs. Both [have been undone](../bugs/an-earlier-read-refuses-a-new-typescript-record.md) |
| `CsvTest`, the early empty row | It demands a refusal again, as its fix was undone. An expected failure keeps the old demand |
| `CrowdsTest.fetchesOfALargeObject` | Put back. Its successors are harder on the servers, but do not demand that each fetch ends with its value or as unavailable |
| `BackToNormalTest.norStallsOne` | Its fault is milder, and is now the one that it meant: one slow store at a time. The bound is the same |
| `LargeCommitsTest`, `WaitForecastTest` | Stricter. Each keeps its old case, with the same limits |
| `hot-key.test.ts`, `banner.test.ts`, `wire-vectors.test.ts`, `UnknownFieldsTest` | The same demands. The cause of the first one's failure is a guess |

## What this reader changed

| Test | Change | Why |
|---|---|---|
| `HeartbeatsTest.itTakesAnyOnce…` | All seeds must be empty, and not only one | It demanded [the bug](../bugs/an-empty-server-joins-a-stranger-while-its-seeds-are-down.md) |
| "The copy follows its handles", in `OpenRangeTest` and `ranges.test.ts` | The range must be dropped once nobody watches, and no longer under a watcher | They demanded [the bug](../bugs/a-watcher-keeps-the-keys-of-a-dropped-range.md) |
| The simulation's `RangeReader` | Its watcher may lose no key, and rests for one second in three. Its cells are also checked at every look | Without the rests no range would be dropped any more |

## Those three and later ones, by another reader

This reader did not write them either. The verdicts are from reading.

| Test | Verdict |
|---|---|
| `HeartbeatsTest.itTakesAnyOnce…` | It is stricter, as it keeps the wait and the join and adds two cases of a seed that is down, and the old one was wrong to demand a join while a seed had not been heard |
| "The copy follows its handles" | Both clients must still drop the range and report no deletion, so it is as strict, and the old one demanded the silent drop that made a watcher's copy wrong |
| `RangeReader` | It is stricter for each change and each look, though it sees changes only two thirds of the time, and the old one was wrong to excuse any key that ceased to be open |
| `lost-group.test.ts`, the call that waits for a lost group | It is looser about time, as the test itself now gives the refusal just before it looks, so nothing there bounds the wait for a real one, but the old one was wrong to demand that calls overtake in a mere stall |
| `edits.test.ts` and `old-programs.test.ts`, the copies of earlier reads | They are looser, as the seeded programs no longer duplicate a form, and the cases with a shape or a gained field have no expected failure of their own: the tests of the memory demanded an unsound guess, but the demand to catch such copies was not wrong, and is [still open](../bugs/a-typescript-copy-lacks-unknown-fields.md) |
| `CsvTest.anEarlyEmptyRowAmongLikeEntriesLosesNone` | It is as strict about the entries but looser about options, and the old one was not wrong: its fix was undone, and the expected failure of [the open bug](../bugs/ordinary-tables-now-need-options.md) keeps that demand for one like table, not for these three |

## Since 2a3c62fe

The reader wrote none of these changes, and ran none of the tests. "Unrecorded" means that no other page of this folder gives a reason.

| Test | Verdict |
|---|---|
| `EveryRequestInACrowdTest.onTheWire`, with `RawSession` | It is looser, and unrecorded. It gains WebSockets, but only 20 of its 40 callers still use TCP. An answer on either kind of link suffices, and a failed dial passes for a hang-up. Each kind needs its own crowd of 40 and its own assertion |
| `FinalNoTest.aBoundIsStillABoundWhenItsNoIsRepeated` | It is as strict about the ledger's reason, but looser for a single lost vote. That case is now in `anAbortNamesItsKeyThoughItsFirstNoIsLost`, which checks neither the reason nor the number of runs |
| `DeniedGuardTest.soDoesADenialWithoutTheObject…` | It is looser. Its assertions are the same, but it no longer shows that a guard's denials without a key end the call. A new test should demand that after four runs |
| `write-table.test.ts` | It is slightly looser. A pair of writes over HTTP that drops a field and breaks a condition may end in either of two ways, as the expectation is taken from the answer. The stored bytes are compared as before |
| `PastAudit` | It is stricter, as each moment now has one right ending. More moments count as ambiguous, by [the new rule](../bugs/a-slow-leader-elsewhere-or-a-recovery-ends-a-moments-refusal.md) |
| `past.test.ts`, `ExactMomentsTest.aLateStamp…` | They are as strict. Each demands a refusal in place of an answer that took in a much later stamp, and still demands one exact answer |
| `over-http.test.ts`, `FullDisksTest` | They are stricter. An expected failure in each must now pass, with more assertions |
| `ShareLoaderTest`, `KeyTypesTest`, `AnswerDuringAMoveTest`, `WholeHistoryTest`, `edits.test.ts`, `remote.test.ts` | They are stricter, and unrecorded. An expected failure in each must now pass with the same body. `thePastBeforeTheEndOfARestoreIsRefused` also keeps its case and gains one |
| `KeptHistoryTest.aRemovalAfterARecovery…` | It is as strict, and the former holders now start late, as was meant |
| `LeaseTest`, the three tests of a TypeScript client of 0.4.0 | They are as strict, and now use the kind of link that this client has |
| `SavedFoldersTest` | It is as strict. Its checks, sets and time limit are unchanged in their new classes |
| `BackupTest`, `HttpTest`, `routes.test.ts` | They are as strict, as only their setup changed |
| `ClientStory`, `IdsBesideALostGroupTest`, `LargestRequests`, `tokens.test.ts` | They are as strict, and unrecorded. Only a hook with the old default, a modifier, a comment and an import changed |
| `CsvTest`, the row with `24,512`, and `ImportExportTest.theDecimalMarkMakesNumbers…` | Both were added after that commit and then changed. They are as strict: each demands the same values, and that the option which it now needs is named |
| `LostZoneTest` | It is looser. Its assertions are the same, but the loss of the large zone is now expected to fail, as [its fix was undone](../bugs/half-of-the-stores-stop-every-group.md) |
| `readSent` in `scripted-cluster.ts` | It is looser, and unrecorded. It demanded that no attempt has a guard, and now accepts guards of the kind `follows` in every test |
| `glimpses.test.ts` | It is as strict, as two tests only supply a new argument |

Three of the looser ones have been mended since. `EveryRequestInACrowdTest` sends its whole crowd over TCP again, and a second one over WebSocket. `FinalNoTest` checks the reason and the runs after one lost vote. `DeniedGuardTest` has a case in which no denial names its key.
`scripted-cluster.ts` is as it was, since the fix that changed it has been undone.
