# Changed tests of imports

`CsvTest.aDoubtIsNamedWithTheOptionThatSettlesIt` demanded that `1.10` beside `1.9` is refused. That [stopped ordinary prices](../bugs/ordinary-tables-now-need-options.md). The row is replaced by `whatMayBePricesOrVersionsStaysTextUntilItsTypeIsGiven`, which demands the exact text without an option, and numbers with one.

`ImportExportTest.theDecimalMarkMakesNumbersOfWhatHadStayedText` demanded that `--decimal-mark` alone replaces a map's text, which [was a bug](../bugs/decimal-mark-turns-a-maps-text-into-numbers.md). It now demands that the first run names `--type`, and the same number with that option.

The row with `12,19` and `24,512` in `CsvTest.aTableThatLeavesNoDoubtNeedsNoOption` demanded [a guess](../bugs/a-comma-in-one-column-shrinks-the-numbers-of-another.md). It has moved to `aDoubtIsNamedWithTheOptionThatSettlesIt`, with the same values.

## With closed shares

[The new rules](../decisions/cli/closed-shares.md) refuse what several tests demanded.

- `ShareLoaderTest` became `ImporterTest`. Its tests of a list or a queue that is loaded in pieces beside applications are gone, as that state no longer exists. In their place, each transaction is lost before and after its commit, and each share must be closed, untouched or whole. `anExportOfAnInterruptedLoadHasOnlyItsData` is gone, as such a share cannot be exported.
- `BulkCopiesTest.aFewSwapsMayBeSpreadOverMoreThanACommitHolds` is gone, with what it tested. `aRestoreFillsUpAQueueUnderAnyPattern` demanded that a restore revives a job, and now demands that a second run doubles none.
- Tests that restored into an open share now demand the refusal, or give `--as`. `RecoverTest` compares the copy object by object. `aShareIsRestoredWhileAnotherGroupIsDown` begins its restore before the group goes down, to place the share, so it is weaker: only the second run and the reopening meet the outage.
- Tests that repeat an import give `--again`, and those that read restored shares reopen them first.
- `CsvTest` reads the plan in place of the old description, and checks for every table that the plan gives the same entries.

### Second reading

| Test | Verdict |
|---|---|
| `ShareLoaderTest`, lists and queues in pieces | The state is gone. `ImporterTest` loses each transaction and demands more: closed, untouched or whole. Its race with an append, its overtaken run and its other file replace theirs. Only the random test of stopped loads beside applications has no successor, so the sample of schedules is smaller |
| `anExportOfAnInterruptedLoadHasOnlyItsData` | Every import now leaves a note, so each test that exports after an import demands that notes are left out |
| `aFewSwapsMayBeSpreadOverMoreThanACommitHolds` | Looser, as 0.5.0 could import such a file. The changelog lacked an upgrade step for it, and now has one |
| `aShareIsRestoredWhileAnotherGroupIsDown` | It was weaker. It now places an empty closed share, so the whole fill meets the outage, as in 0.5.0 |
| `anExportShowsAReferenceAsItWasAtItsMoment` | It failed in every run since `delete` demands an id: the output is flushed twice, and the second flush located a deleted share. It takes the id beforehand, and also demands that the deletion happened |

`ClosedSharesTest.aShareThatHasNoNoteYetIsRestoredClosed`, an expected failure, demanded that such a share come back closed. Its successor demands that it [does not come back](../bugs/a-backup-before-a-closed-shares-first-note.md), from both kinds of full backup, and that an open empty share does. Nobody else has read that change yet.
