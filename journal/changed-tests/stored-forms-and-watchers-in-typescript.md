# Stored forms and watchers in TypeScript

| Test | Change | Why it is as strict |
|---|---|---|
| The watchers in `frames`, `watching-doubts`, `lost-group`, `shortcuts` and `deleted-share` | They subscribe with `watchFromNow`, which passes over the new first call. | Their expectations are unchanged, and `watcher-cases.txt` covers the first call. |
| `ranges`, "a copy that is arriving drops no range", and the guide's first program | They expect the first call too. | All that they expected before must follow it. |
| `stored-types`, "a number that could be either of two stored decimals" | It puts a clone in place of a spread. | A spread now knows its own decimal, and a clone is still refused. |
| `stored-types`, "a guard on a widened number holds", and `collections`, "a guard for null holds" | Each compares a clone of the record. | A clone lacks only the symbol with the stored forms. |
| `write-paths`, "a blind put under a key that its body draws" | The built 12.5 is stored as the decimal 12.5, and not 12.50. | It must still become a decimal. The other entry's scale was the bug. |
| The shapes of optional texts in `collections`, `computed-updates`, `local-index`, `old-programs`, `stored-types` and `table` | They have `'string?'`, which the compiler now demands. | Nothing else in them has changed. |
| `shapes`, on the types of shapes | `'string'` no longer fits an optional text. | It demands that refusal, and that `'string?'` fits. |
