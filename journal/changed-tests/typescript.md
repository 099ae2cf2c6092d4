# Changed tests: the TypeScript client

| Test | Change |
|---|---|
| `model.test.ts`, and the list's order in `collections.test.ts` | A move or an insert first removes what is in its way, which it used to destroy. `silent-losses.test.ts` demands the refusal. |
| The audit's `console.mjs` | Likewise for its inserts into the plan. The resulting list is the same. |
| `guide.test.tsx`, the lift | It removes the job before the second lift, so that the guard is still what stops that. |
| `writer.mjs`, of `hot-key.test.ts` | It checks the view just after each run of the body, and not inside it. |
