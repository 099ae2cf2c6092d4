# An update changed a record's `$type`, and left its old fields

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester, as a lead.

**How it showed.** Over HTTP, `"set": {"$type": "Pause"}` made a `Pause` with the fields of a `Lift`, which no program has. TypeScript refused that only if its shape listed each member's fields.

**Cause.** `$type` was a field like any other.

**Fix.** An update may set `$type` only to the one that its `onlyIf` requires. Over HTTP, it may also give one to a record that `onlyIf` requires to have none. The rule looks only at the request, so a program's first test meets it.

**Cost.** An update that sets a whole record with its `$type` must name that in `onlyIf` too. It takes one search of the patch.

**Test.** `test_a_records_type_is_changed_only_by_a_put_that_knows_it` in `over_http.py`, and "has no $type changed by an update" in `unions.test.ts`. Both failed before the fix.
