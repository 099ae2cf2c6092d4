# Changed tests: guards, and Java calls that destroyed data

| Test | Change |
|---|---|
| `GuardOnANumberTest` | Removed with the wait for a fresh view. `DeniedGuardTest` demands, with a view that stands still, that true guards pass and false ones fail at the first answer. It covers the expected failure, the denial without a key, the deadline and the constructor that throws. |
| `WidenedNumberTest` | Both stories are in `OtherFormsTest`. The false guard must now fail in 30 ms, where it had 200. |
| `VersionsTest`, five tests that a guard on a record, a float or a decimal reads its key | Removed. `DeniedGuardTest` demands that guards on records, lists and floats pass on another form and read nothing. |
| `VersionsTest.aGuardHoldsForWhatAMissingFieldIsReadAs` | It demanded a read, and now that the condition holds for the newer object. `aGuardOnADefaultDoesNotPassOverAStoredNull` covers the other reason for that read. |
| "a denied guard for 0 awaits a fresh view", an expected failure in `stale-copies.test.ts` | Replaced by `denied-guards.test.ts`, and by a test on real servers in the same file. |
| `LateOrdersTest.aRepeatedDeletionLeavesANewShareOfThatNameAlone` and its twin in `orders.test.ts` | A third call by name must be refused too. It used to delete the new share. |
| The simulation's `Port` | It allowed one refusal for each unanswered deletion. Refusals now last, so it allows any number after an unanswered deletion, holds each to its claim that the old share is gone, and then deletes by the id that it names. |
| `CollectionsTest`, the random edits of a list | An insertion under a taken id must throw, and then follows a removal. |
| `UnknownFieldsTest`, `CommutingAcrossSharesTest`, `ListSubject`, `ScriptPlayer`, the audit's `Calls` and the benchmark's `Schedule` | They delete or remove what a move or an insertion used to replace. The results are the same, and the insertions stay blind. |
| The benchmarks and the demo | They search `tx.unchecked()` for candidates, where they searched the newest snapshot. |
| `ClientStory.confirmView` | It steps outside the body while it plays the gateway, as `snapshot()` would throw there. |
| `AttemptsTest`, `HostileMessages`, the wire's vectors | They have the value of an unknown outcome, the new kind of guard, and the object in a denial. |

## Second reading

`OtherFormsTest` and `DeniedGuardTest` demand more than the tests that they replace. One story of `GuardOnANumberTest` had no successor: that a false guard on a key that was read ends after one run. It is now `DeniedGuardTest.alsoIfItsKeyWasRead`.
The changes to moves and insertions keep their models' results.

The simulation's `Port` is looser about needless refusals. It never forgets an unanswered deletion, so it would accept a refusal even after a deletion by id has ended them, and it holds each refusal only to the oldest such deletion. What it demands of shares that must survive is unchanged.
