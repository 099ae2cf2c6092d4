# Tests that changed with the check of copies whose originals stay

| Test | Change |
|---|---|
| `edits.test.ts`: a box that is rebuilt elsewhere | The expected failure is now a plain test, with five places for the copy and two sources of the other box. |
| `edits.test.ts`: elements can be copied, added and dropped; a working copy can be saved again and again | A built element beside one with more fields could be its copy. The first test now demands the refusal. Both then name the field, and demand the same stored data as before. |
| `old-programs.test.ts` | `duplicate` is played without a shape too, and `giveWay` is new. The earlier runs keep their seeds and limits. |
| `edits.test.ts`: a copy whose original gains the field | The copy names `cargo`, so that the refusal still rests on the field that is gained in the race. |
| `edits.test.ts`: keeps their types in a clone and in a proxy | The copy of only some fields has a run of its own. The same data is demanded. |
