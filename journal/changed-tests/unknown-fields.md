# Tests that changed when Java stopped guessing

The old rule was that a built record is an edit of what lies under its key. The new one is in [A program never guesses](../decisions/client/never-guessing.md). Tests that demanded a merge now demand a refusal, and the same result by one of the allowed ways.

## Removed from `VersionsTest`

All of these are also covered by `RandomEditsTest`, which demands that each edit throws or equals the new type's. The tests of guards were not touched, but `OldStatus` gained `UNKNOWN`.

| Subject | Replaced by |
|---|---|
| A built record is merged into the stored one, blindly or not | `aRefusalNamesTheObjectAndItsUnknownFieldsAndRestsOnARead`, `aPutIsBlindUnlessItHoldsANestedRecordThatWasBuilt`, `aBlindPutNamesItsNullFieldsAndSoRemovesThem`, `changingOneFieldSendsOnlyThatField` (now by `Records.with`), and `UnknownFieldsTest` |
| Unknown constants are read as null, hidden, or replaced by a default | `anUnknownConstantIsReadAsItsStandInEverywhereOrNotAtAll` |
| Some moves of a stand-in are refused, and edits beside it are not. One was an expected failure | `aStandInIsStoredOnlyWhereItWasRead`, `aProgramOfOneVersionStoresItsOwnUnknownAndCanStillMoveItLater` |
| Rebuilt elements are matched by equality, or refused | `aNestedRecordIsChangedByItsIdentityOrByACopyAndIsRefusedOtherwise`, `aConstructorThatRebuildsANestedRecordDoesNotStripIt` |
| Elements and keys that are read as one are kept | `elementsOrKeysThatWouldBeReadAsOneAreNotRead` |
| A rebuilt record keeps scales, digits and nulls by likeness | `aWidenedNumberKeepsItsScaleUntilItIsChanged`, `soDoesANumberThatIsReadRoundedKeepItsDigits`, `aStoredNullIsKeptUntilItsFieldIsChanged`, which demand that by an identity or a copy, and a refusal otherwise |

The names, for comparison with the release 0.3.0:

`aSmallObjectThatWasReadIsSentWholeWithTheFieldsThatThisVersionLacks`, `changingOneFieldSendsOnlyThatField`, `unknownConstantsAreNullOrHidden`,
`unknownPartsSurviveEditsAtEveryDepth`, `blindPutThatKeepsNestedPartsBecomesARead`, `blindPutKeepsUnknownFieldsWithoutReading`, `blindPutOfNullRemovesTheField`,
`constantNamedUnknownStandsInAndIsNotWrittenBack`, `anElementThatMayHaveBeenRebuiltIsRefusedRatherThanStripped`, `soIsOneOfASet`, `soIsOneThatHasAnEqualBesideIt`,
`anElementCanBeAddedBesideOnesThatHaveAnUnknownFieldAndLackAKnownOne`, `anUnknownConstantThatIsCopiedAloneIsRefusedRatherThanReplaced`,
`anEditThatMayDropTheWrongUnknownConstantFromAListIsRefused`, `anEditThatMayMoveAnUnknownConstantWithinItsObjectIsRefused`,
`anEditThatMayMoveOneUnknownConstantOverAnotherIsRefusedButAnUpdateIsNot`, `anEditThatReordersAListWithSeveralUnknownConstantsIsRefused`,
`soIsOneThatMovesAnUnknownConstantAsANullOrIntoAKey`, `aMoveOverAnotherUnknownConstantIsRefusedInANestedMapOrList`, `soIsOneInANestedRecord`,
`soIsOneIntoAFieldThatLookedTheSameBefore`, `soIsOneOfAConstantThatAConstructorHasReplacedByADefault`, `soIsOneIntoAPlaceWhereAConstructorGivesADefault`,
`anEditOfAListWhoseConstructorReplacesOrRemovesUnknownConstantsIsRefused`, `aSwapOfTwoUnknownConstantsIsRefusedButAnEditBesideThemIsNot`,
`aSwapIsRefusedAlsoIfTheStoredObjectLacksAFieldThatThisVersionWrites`, `andInAnUpdateThatNamesOnlySomeOfThoseFields`,
`twoUnknownConstantsCanBeSwappedInAnEditThatAlsoChangesSomethingElse`, `aNestedSetThatIsWrittenBackKeepsAllTheElementsThatAreReadAsOne`,
`anElementOfANestedSetThatWasReadElsewhereBringsItsOwnUnknownFields`, `anUnknownConstantThatIsCopiedOverAnotherIsRefusedRatherThanDropped`,
`theConstantUnknownItselfIsRefusedRatherThanDroppedOverAnUnknownConstant`, `aPutOfWhatWasReadKeepsAnUnknownConstantAndAnOverwriteReplacesIt`,
`anUpdateOfANestedRecordKeepsItsUnknownFields`, `aPutThatCouldKeepANestedPartReadsThoughItsSnapshotShowsNone`, `anUnknownConstantSurvivesAConstructorThatGivesADefault`,
`aWidenedNumberKeepsItsScaleUntilItIsChanged`, `alsoInAMoveABlindPutAndAnUpdateOfItsList`, `aNumberThatIsReadRoundedIsKeptUntilItIsChanged`,
`aBuiltElementDoesNotTakeTheFieldsOfAnEqualOneThatWasReadAndStays`, `droppingOneElementAndRenumberingTheOthersIsRefused`, `soIsRebuildingAnElementInAnotherList`,
`alsoBesideAnEqualOneThatHasNoUnknownFields`, `orInAFieldOrAMap`, `aRebuiltElementDoesNotTakeTheDigitsOfItsNeighbour`, `butAFloatAndItsOwnDecimalAreNoRivals`,
`rebuiltElementsMayShareTheValueOfAFloat`, `aRebuiltElementKeepsTheDigitsOfItsFloats`, `aStoredNullIsKeptUntilItsFieldIsChanged`,
`entriesOfANestedMapWhoseKeysAreReadAsOneKeepTheirOwnValues`, `noneOfThemCanBeChangedOrRemoved`, `norCanAHiddenOneBeGivenTheValueThatIsShown`,
`anElementOrKeyThatIsEqualByItsIdAloneIsStillWritten`.

## Changed elsewhere

| Test | Change |
|---|---|
| `UnknownFieldsTest.aBuiltRecordIsAnEditUnlessItOverwrites` | Is `aBuiltRecordIsRefusedUnlessItOverwrites`. |
| `UnknownFieldsTest.aMoveToAnotherKeyCanBeFollowedByAnEdit`, `UnknownFieldsRaceTest`, `SamplesTest.changingARecord` | The old type declares an identity. The demands are the same. The race has a second case, for the object's own fields. |
| `ObjectsTest.ownersStayWithTheirBoxes` | Runs the new samples, with the same final demand. |
| `MapTest.oldProgramMovesAndEditsAnObjectWithoutLosingNewFields`, `WrongTypesTest.anObjectWhoseKnownFieldsAreAllNullIsNotTakenForAnotherType` | Edit by `update`. The demands are the same. |
| `WrongTypesTest.anUnrelatedRecordIsNeitherReadNorMergedButMayOverwrite` | A `put` still throws, and now names the unknown fields. The message on a field of another type is demanded of `update`. |
| `TypesTest.anOldProgramSwapsAndNestsRecordsThatItLacks` | The new `Batch` is declared as new. |
| `TypesTest.theSameRecordIsAnEditAndAnotherReplacesEvenInARace` | Is `aBuiltChoiceIsRefusedOverUnknownFieldsAndReplacesOtherwiseEvenInARace`. |
| `UnknownChoiceTest.aSwapOfPlainObjectsWithUnknownFieldsIsRefusedButAnEditBesideThemIsNot` | Is `aPlainObjectWithUnknownFieldsCannotBeReadButAnUpdateBesideItWorks`. |
| `model.test.ts` | Java may refuse a script, but only an old program's that builds a record. Nothing may then have changed. |
| `HostileMessages` | Half of its patches are the new write `Replace`, which changes what its seeds send. |

## Second reading

The changed tests were read against 0.3.0, and every removed test's name is listed above. The removed ones of `VersionsTest` were judged by subject, not line by line. Each demanded a merge or a guess, and its replacement demands a refusal or the same result by an allowed way.

`model.test.ts` is weaker in one way: it accepts any refusal of an old program's script that builds a record, with no bound on how many. `RandomEditsTest` and the plain tests of identities demand the commits. No test raced a removal under one key with a copy under another, which [hid a loss](../bugs/an-unread-original-gains-a-field.md).

## In 0.6.0

[Two rules](../decisions/client/two-rules-for-unknown-fields.md) replaced identities and traces, so older bug pages name some tests that are gone.

| Test | Change |
|---|---|
| Tests in `UnknownFieldsTest`, `VersionsTest`, `FirstUnknownFieldTest`, `EveryPathTest`, `KotlinTest`, `RemoteShareTest` and `UnknownFieldsRaceTest` in which a built record took its original's fields | They demand a refusal and an unchanged object, or the same result by `Records.with`. |
| Tests of what an identity settles, and of which values are traced | Deleted with those mechanisms. Every built record is now refused in their place. |
| Tests that a nested or sealed put reads its key | They demand that it is blind, and that a field which arrives meanwhile is kept. |
| `RandomEditsTest` | Its half with identities is gone. It accepts any refusal of a removal, so `NoFieldIsRemovedTest` now checks which edits must never be refused. |
| Tests that made an unreadable object by `update` | They demand that this throws, and use a laxer record. |

### Second reading of those

| Test | Verdict |
|---|---|
| `RandomEditsTest` | It was looser. The new program now rehearses each edit, and a model computes whether it drops a record with unknown parts. Such an edit must not commit, and no other may be refused for a removal. That held for 4,000 edits, of which 3,126 were refused. A refusal by the second rule is accepted for any edit that builds a record, as before. |
| `UnknownFieldsTest` | It is as strict. Each merge became a refusal, and races also demand the unchanged object. The expected failure became `aMoveInTwoTransactionsIsRefusedAtItsDelete`. `aDeleteBesideABuiltRecordOfAnotherTypeStaysBlind` demanded a blind delete of an unknown field, which is now a loss. |
| `EveryPathTest` | It is stricter. It demands that every record survives, and says exactly which races are refused. |
| `VersionsTest` | It is as strict. One test no longer demands an unchanged preview after a refusal, since the first rule refuses the whole run at its end. |
| `FirstUnknownFieldTest`, `ObjectVersionTest`, `KotlinTest`, `UnknownChoiceTest`, `ObjectsTest`, `SamplesTest` | They are as strict. They use `discard`, `overwrite`, `asNew` or `Records.with` where the rules ask for that, with the same stored results. |
| `TypesTest`, `WrongTypesTest` | They are stricter. A sealed put must not conflict, and an index must throw for an unreadable object. |
| `VectorsTest`, `TrueAnswersTest`, `CookbookTest`, `StaleJudgementTest` | Only calls were adapted. |
