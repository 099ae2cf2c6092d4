# A spread moved an unknown field to another member of a union

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester.

**How it showed.** A newer program had added `crane` to `Planned`. An older TypeScript program put `{ ...job, $type: 'Done' }`, and so stored a `Done` with a `crane`. The newest Java program had then met an unknown field, and could store no job that it had built. HTTP and Python let the same through.

**Cause.** An unknown field counted as kept if the new record had its value, whatever the `$type`.

**Fix.** An unknown field belongs to its `$type`. Under another it is neither carried nor kept, so the write is refused.

**Cost.** Only records with unknown fields pay, with one search for their `$type`. Over HTTP, a write that changes a `$type` must list all fields of the old record in `knows`.

**Test.** "Gives no member another's unknown field" in `unions.test.ts`, and `SealedRecordsTest.butUnderAnotherNameItKeepsNoUnknownField`. Both failed before the fix.
