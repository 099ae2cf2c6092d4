# Changed tests: the TypeScript client

| Test | Change |
|---|---|
| `model.test.ts`, and the list's order in `collections.test.ts` | A move or an insert first removes what is in its way, which it used to destroy. `silent-losses.test.ts` demands the refusal. |
| The audit's `console.mjs` | Likewise for its inserts into the plan. The resulting list is the same. |
| `guide.test.tsx`, the lift | It removes the job before the second lift, so that the guard is still what stops that. |
| `writer.mjs`, of `hot-key.test.ts` | It checks the view just after each run of the body, and not inside it. |
| `edits.test.ts`: a put, and an update, keep a nested field that is stored after the snapshot | Nothing is merged any more. The same races must now be refused and leave the newer value, and a flat record and a map's key are added. |
| The same file: a record built inside one that was read is an edit | It must be refused. The other refusals are in the table "an element that is rebuilt is refused", with `MappingError` for `TypeError`. |
| The same file: one changed in place, or a copy, beside a new one; a nested record replaced by one read elsewhere | They tested the search for heirs. "Elements can be copied, added and dropped", "a working copy" and `old-programs.test.ts` take their place. |
| The same file: the work for a long list, the working copy, stored nulls, overwrite | They go through `put`, as `encodeOver` is gone. The first counts listings of keys, with the same limit. |
| The same file: an element rebuilt in another list; `value-text.test.ts`: a widened number | Expected failures that now pass. The second declares a shape. |
| `collections.test.ts` and `guide.test.tsx`: a put keeps the fields that it does not name | Such a put must be refused, and a spread or an update must keep them. The test of the empty name names that field. |
| `model.test.ts` | An old TypeScript program may be refused for what it builds, as an old Java one may. If it is not, the model still demands every unknown field. |
| `object-vectors.test.ts` | The negative zero is given as a stored form. The vectors are the same. |
| `shortcuts.test.ts`: a shortcut moves no view that is old | That rule guarded against the sides of a cut, and went with them. The view must now move at once, and not step back for the main session's earlier frame. |

## Second reading

The refusals demand the new rule, and each race still checks what is stored. Three changes demand less:

- In `model.test.ts` the new program declares `'any'`, which turns the checks off. So it no longer shows that a program of one version works without a shape, and [some do not](../bugs/typescript-without-a-shape-refuses-one-version.md). That now has an expected failure.
- The widened number is strictly equal only with a shape. The documents say so.
- `writer.mjs` checks the view a microtask later. No frame can arrive in between, so it is the same view.

The test in `shortcuts.test.ts` is as strict as the one that it replaces. It demands the time and the contents, before and after the older frame.
