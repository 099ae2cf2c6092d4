# A second reading of the tests that changed after the work on speed

A reader who wrote none of them read every test and judge that lost or changed lines between `66b4e98b2` and `115eb3c23`, and also the new tests that a later commit changed. Nothing was run. These are the ones that are weaker, replaced or unrecorded.

| Test | The reader's verdict | Its record | What should be done |
|---|---|---|---|
| `AllRequestsAtOnceTest` | It is weaker than when it came with its fix. Since `0346bd4aa`, no small commit is tried beside the crowd, any caller's `IOException` is passed over, and the commit afterwards may be repeated until the limit of 300 s. It shows little more than that the server lives | There is none, and that commit's subject is another matter | Restore the commits beside the crowd and the single one afterwards, as promise 55 and `docs/limits.md` demand them. If they fail, keep them as an expected failure with an open bug. Allow a hang-up only where the documents do |
| "Nor is anything in a longer one" in `overload.test.ts` | It is weaker than when it came with its fix. `176c65f52` dropped the case in which three of four calls are served for 20 s. Java keeps that case, and the bug names spells of up to 20 s in both clients | There is none | Restore the case |
| `AllBudgetsTest` | It is replaced. Adding up what the budgets hold is right, and its bound is tighter. But the old sum had the room for arriving messages, and the new one leaves that out. The port's own tests have an account that never runs short | [It](servers-memory-and-status.md) is true, but omits the arriving messages | Let arriving messages take from the same account in a test |
| The two tests of saved keys in `JwtAuthenticatorTest` | They are replaced, and weaker in one respect. Keys that seem saved in the future had to be withheld or passed on as old. Now they must be passed on, and are tried only on a gateway that already has the newer keys. The case of keys that only seem younger is stricter, as it must pass | [It](keys-copies-and-abandoned-imports.md) describes the change truly, but calls it as strict | Restore the demand on the age for keys from the future, or offer them first to a gateway without keys. Rename `…AreNotPassedOnAndLoseToAnyOthers`, which says the opposite of its body |
| `Recovery.commitEverything` | It is weaker by one refusal, with one exact message, within 120 ms of the cluster being ready. The commit is still demanded. The reason is sound, as opening a share shows nothing of a leader's keepers. The allowance holds in every seed, whatever its faults were | [It](a-refusal-just-after-the-healing.md) is true | Nothing needs restoring. No test keeps the story of seed 770259 |
| `WriteOrderTest.aLongDoubtHoldsUpOnlyTheWritersOfItsEntry`, and the stuck doubt, the stuck exception and the adopted id in `lost-group.test.ts` | They are replaced. They are weaker on waiting, as a later write may now wait for 3.4 or 5.2 s where it had 0.6 s, and the limits of 0.6 and 1 s hold only behind an old doubt. They are stricter on order, and the new waits are bounded on both sides. The bug's page states that cost | [It](waits-for-earlier-runs.md) is true. The stuck fetch also starts 6.5 s later, which does no harm | Nothing needs restoring |
| `ReaderOfLargeSharesTest.itsViewStandsStillForLittleLongerThanItsGateway` | Its story is replaced, and it is as strict about going back, which only the loss of the past entries still forces. Its old story, with stalls of 1.3 to 8 s while those entries arrive, is no longer run | [It](bridges.md) is true | Run the old story too, with only the demand on the view's age |
| `ImporterTest` | Three tests are replaced, and are as strict or stricter. Two demand that the shares are gone, and not just that they may lapse. The third now demands a refusal where a deleted share was filled again. The two lower counts only show that the loops ran, and each transaction is still killed | [It](keys-copies-and-abandoned-imports.md) is true | Nothing needs restoring |
| `SealedRecordsTest` | One assertion is reversed, and rightly, as it demanded the bug | [It](values.md) is true | Nothing needs restoring |
| `LongFractionTest` | Two tests are replaced. Some quotients that had to be stored must now be refused, but each number still has one right result. What is left of the bug is still an expected failure | [It](values.md) is true | Nothing needs restoring |
| `ArchitectureTest` | It is weaker by one package, which the settling of imports needs | [It](keys-copies-and-abandoned-imports.md) names the change, under a heading that calls it as strict | Nothing needs restoring |
| `FormatsTest` | It is as strict. The unreleased `folder 12` has a new fingerprint | [It](bridges.md) names only `peers 12` | It is recorded here |
| `Site`, `unions.test.ts`, `TypedTextTest`'s new kinds of backlog, and `LongCallsInRestartsTest` | They are as strict or stricter. They gain helpers, an import and cases, and the last gains its assertion | There is none | They are recorded here |

The rest are as strict as before or stricter, and truly recorded: the simulation's `Nemesis`, which keeps every fault and judges nothing though its new draw changes the seeds' stories, `AllIsWellTest`, `BusyStoresTest`, `ClientStory`, `CopiedLinesTest`, `DiscardedInAFolderTest`, `Endpoint`, `EveryRequestInACrowdTest`, `FramesTest`, `HeldBytesTest`, `KeyReadingTest`, `LentMessagesOverTlsTest`, `LosingOnARemoteShareTest`, `PeerCertificatesTest`, the two former expected failures of `TypedTextTest`, `UnsentBytesTest`, `WatchdogTest`, `WithdrawnKeyTest` and `write-order.test.ts`.

Afterwards `AllRequestsAtOnceTest` got its first form back, and passed five times of five on a busy machine. The case in `overload.test.ts` is back too, and passes. The test of saved keys was renamed, and the proof below has its two conditions. The demand on those keys' age, the arriving messages and the reader's old story were not restored. `ImporterTest.duringAnUpgrade…` later gave its setup to a helper, with the same demands.

## The proof about cold starts

[The bug's page](../bugs/a-cold-start-cannot-spare-the-first-three-stores.md) gains one proof, and two claims that rest on it.

- **The proof holds** for two stores of three, and for any bare majority. The two histories leave the same bytes, and one old disk is within the promises. It should add that the client which got the confirmation is gone or out of reach, since that is a witness too.
- **That witnesses do not help holds,** as no commit waits for them. So the proof is about commits that a majority of the group alone confirms, and not about every design.
- **That it covers the directory and group 1 holds only for a bare majority.** With four stores of five and one old disk, every confirmed commit is still on a good disk that has started. That case needs two old disks, which the page's older sentence on five replicas also fails to say.

The page rightly claims nothing for the groups that have all their stores, and stays open.

## Promises and limits

No sentence of `docs/promises.md` is weaker. Promise 75 is stronger, as the cluster now opens the shares of an abandoned import that had committed. It omits that [some shares still wait for an operator](../bugs/an-import-killed-at-its-commit-leaves-its-shares-closed.md), such as those that a restore or a recovery has left closed.

Two sentences of `docs/limits.md` are weaker.

- A process in an overload may now keep more than a second of work "for up to two minutes if it is the cluster that has slowed down". That is [the recorded cost of a fix](../bugs/a-slow-spell-has-calls-cut-that-had-time.md).
- "When it is used up, large requests are refused as `OVERLOADED`, and small ones go on" narrows the sentence before it, by which a commit may take a twelfth of the room. That is [the recorded cost of a fix](../bugs/all-budgets-at-once-exceed-a-small-heap.md) too. Since `AllRequestsAtOnceTest` was loosened, no test holds a real server to it while all kinds of work run together.

Beside these two files, `docs/operations.md` now lets a release work only with the servers of the release before it, and no longer with those of every release in its table.
