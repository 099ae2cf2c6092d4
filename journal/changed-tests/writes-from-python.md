# Changed tests: the shared table of writes gains Python

| Test | Was | Is |
|---|---|---|
| `write-table.test.ts` | Over HTTP, an older program's put or delete of a newer record may be refused where the clients abort for a second write's sake | The same holds for `setLid`, `putNew` and `poll`, which HTTP and Python could not make before. Neither ending writes anything, and the stored bytes are still compared |
