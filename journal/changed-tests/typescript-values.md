# Tests changed with the pending view and the check of copies

| Test | What replaces it |
|---|---|
| "Moves show at once and on top of each other" in `pending-view.test.ts` | It demanded that a body [read a pending write](../bugs/a-body-reads-another-transactions-pending-write.md). It now demands the first move alone at first |
| "A copy that passes for a new record" in `edits.test.ts` | It demanded that such a copy commit without the unknown field. That step is now a test of its own, which demands the refusal |
| The move `duplicate` in `old-programs.test.ts` | It left that case out, and now has it |
