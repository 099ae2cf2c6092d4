# Tests that changed with the guard on HTTP's put

| Test | Change | Why it is as strict |
|---|---|---|
| `over-http.test.ts`, "a put that lacks a stored field keeps it, or is refused" | The expected failure became a table. | Its case is the table's first row, which also checks the status, the message and the whole stored value. |
| `write-table.test.ts` | HTTP's overwrite sends the new operation. A pair of writes that both drops a field and breaks a list's condition may be refused, where it was aborted. | The stored bytes are compared as before, and both endings write nothing. |
| `ParsedBodyTest` | The expected failure counted what one parse allocates. It now parses, checks and shows the largest bodies in a heap of 56 MB. | It bounds what is held on all three paths, at the full size. `AllBudgetsTest` is the bug's expected failure now. |
| `CsvTest.read` | It parses each line's text, as a shown value is no longer a tree. | No assertion changed. |
| `RawSession.say` | It dials before its `try`. | It is stricter, as a failed dial no longer passes for a hang-up. |
| `HttpTest.pythonUsesASecuredCluster` | Its index covers one more share, for the new table of routes and tokens. | No assertion changed. |

## With compulsory ids and `knows`

| Test | Change | As strict? |
|---|---|---|
| All that commit over HTTP | They send an id, and create their consumers | Yes |
| `test_ids` | A used id gives `used` with its fate, and no longer `refused` | Stricter |
| `over-http.test.ts` | Three rows that removed a record or gave a field to another now expect 400, and pass with `knows` in new rows. The expected failure became a row of the table of removals | Stricter |
| `write-table.test.ts` | HTTP sends `knows`. A delete of unknown fields may be refused before the leader aborts the commit, as a put could | Yes |
| `ChangesTest` | A feed of a missing consumer with a bad position gives 404, and no longer 400 | Yes |
| `ParsedBodyTest`, `EntryScanTest` | They call the new signatures | Yes |
| The React page's lost answer | It waits for "Finding out", since a notice now shows from the start | Yes |
