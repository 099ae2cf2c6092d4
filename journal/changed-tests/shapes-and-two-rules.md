# Tests that changed with TypeScript's shapes and two rules

| Test | Change |
|---|---|
| `edits.test.ts`, the cases about decimals, nulls and typed values | They are in `stored-types.test.ts`. Those that wrote records without a shape now write a lone value, or have a shape, which refuses the copy by JSON. |
| `edits.test.ts`, the races with a new field, and "without a shape" | They tested the comparison of values, which is gone. `unknown-fields.test.ts` has the races for more kinds of nesting and for deletes, and the two rules. Its cases include all five expected failures. |
| "A new job may have a value of one that was taken earlier" | Deleted. By the first rule the older consumer is refused at the job, and by the second a new job needs `asNew`. |
| "A refusal that rests on a stale copy does not stand" | It no longer builds a record, which the second rule refuses for good. |
| `old-programs.test.ts` | It always has a shape, and draws all edits. It still demands that none ends wrong. Its bounds on refusals rose, from 0.5 to 0.65 for a mix of ways and to 0.9 for clones and rebuilt copies. Values that were read are now refused if their edit drops another box, so "never refused" is demanded of the six edits that drop none, and of spreads too. |
| `model.test.ts` | Both programs have shapes. An older program, and a put through a map of texts, may be refused for what they remove, and not only for what they build. |
| `write-table.test.ts` | It has five more writes. If one write of an older program is refused and the other may abort, Java and TypeScript may report either. The stored bytes must be equal as before. |
| `write-paths.test.ts` | Its writes by JSON are of lone instants. It has three more writes, and runs its pairs one by one. The refusal of a rebuilt record no longer names the field. |
| `glimpses.test.ts`, each of many blind puts | The instant is a lone value, and no longer a field. |
| `computed-updates.test.ts` | A number in place of a decimal, and a sum of a string, are refused by the shape. |
| `local-index.test.ts`, the entry for which the function throws | The index throws, and leaves it out only on request. |
| All other tests that write records | They have a shape, or `'any'`. |

## Second reading

| Test | Verdict |
|---|---|
| `model.test.ts` | It was looser, and let an old program be refused for almost any script. The model now computes whether a script that builds nothing drops a record with unknown fields, and demands a refusal exactly then. It fails if nested copies excuse nothing, and if a list's removals are not judged. It is now stricter than in 0.5.0. |
| `write-table.test.ts` | It was looser, and took "refused" for "aborted" in any pair with a write that may abort. One of the two must now also be a write that the rules can refuse. Both endings write nothing, and the bytes are compared as before. |
| `old-programs.test.ts` | It is as strict about losses. Its higher bounds are the decided price of the second rule, which refuses every clone and rebuilt copy. The bounds only keep a library that refuses everything from passing, and the demands of no refusal do that exactly. |
| The deleted cases of `edits.test.ts` | They were compared by their titles. Each is of a write without a shape, which is now refused, or of a built copy, which the second rule refuses. Its two cases of JSON in an empty collection and in an update are in `shapes.test.ts` and `write-paths.test.ts`. |
| `write-paths.test.ts` | Its rebuilt record must throw a `MappingError`, and no longer one that names the field, as either rule may refuse it first. `unknown-fields.test.ts` demands the name of each. |
| `glimpses.test.ts`, `computed-updates.test.ts`, `local-index.test.ts`, `collections.test.ts`, `nested-keys.test.ts`, `stale-copies.test.ts` | They are as strict. |
| `over-http.test.ts`, "a null is dropped" | The second reader changed it from 200 to 400, [with the rule](../bugs/an-http-put-drops-a-stored-null.md), and added the row with `knows`. |
| `ChangesTest` of the commands | The second reader gave it back its form of 0.5.0, which expects no note in the feed. |

The tests of reading a scan again, of `'integer'` and of `find` with a shape each fail once their code is taken out.
