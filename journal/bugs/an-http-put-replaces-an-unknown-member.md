# An HTTP put replaced a record of a sealed type that its program did not know

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester, as a lead.

**How it showed.** A put of a `Lift` replaced a newer program's `Idle`, which has no fields, though a delete of it was refused. So it did with a record whose fields all had the same values in the `Lift`.

**Cause.** The record's name had to be in `knows` only if its successor had no `$type`.

**Fix.** It must be there unless the successor has the same one, as in Java and TypeScript. The leader's guard already went by that rule.

**Cost.** A program that renames a record must list the old name in `knows`. It takes no time.

**Test.** `SealedRecordsTest.anUnknownRecordGivesWayToNoOtherWhateverItsFields`, which failed before the fix.
