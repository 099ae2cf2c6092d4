# Tests changed with the pending view and the check of copies

| Test | What replaces it |
|---|---|
| "Moves show at once and on top of each other" in `pending-view.test.ts` | It demanded that a body [read a pending write](../bugs/a-body-reads-another-transactions-pending-write.md). It now demands the first move alone at first |
| "Boxes can be edited in place by spreads, each with a line in a log" in `edits.test.ts` | Its line repeated the box's field `number`, and so made the calls of [a copy that loses fields](../bugs/a-typescript-copy-lacks-unknown-fields.md). The line now calls that field `box`. The old program is refused, and an expected failure says so |
| "A copy that passes for a new record" in `edits.test.ts` | It demanded that such a copy commit without the unknown field. That step is now a test of its own, which demands the refusal |
| The move `duplicate` in `old-programs.test.ts` | It left that case out, and now has it |
