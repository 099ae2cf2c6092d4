# A second reading of the tests that changed for `top`, quotas, feeds and Python

The reader wrote none of these changes. The authors' accounts are [top.md](top.md) and [writes-from-python.md](writes-from-python.md).

| Test | Verdict |
|---|---|
| `RequestsInEveryStateTest` | Stricter. The lease in `FULL` must now work, while commits must still fail, and `QuotasTest` bounds the reserve. The rest are new rows |
| `FeedAudit` | As strict. `*` and `$leases` are what the default was, and with `*` no commit is skipped. The new default is left to the Java and TypeScript tests of feeds |
| `CookbookTest` | Stricter. Without its own filter, it would fail on a change that `only` lets through |
| `mistakes.sh` | As strict for the hot key. `lagMicros` shows only that subscribers are reported, as the old heading did. It was run, and passed |
| `backup.sh` | As strict, since a restore revokes the old token. Its changed line has run only [at a smaller scale](../runs/0.6.0/trying-archives-quotas-and-python.md#the-drills) |
| The act `Rationing` | It takes only seeds that had no act at that place. It demands a refusal in every share, so it cannot pass with quotas that do nothing. It does not check that rates hold |
| `write-table.test.ts` | As strict for every case that it had, but for pairs with `putNew`, `setLid` or `poll`, which HTTP could not make. The allowance turns only "aborted" into "refused", for the older program, and the stored bytes must still be equal. The clients have the same allowance among themselves |
| `ActivityTest` | Looser, and no page had listed it: a key's losses were exact, and may now be off by a factor of two. The test is as new as `top`, and the count became a sample, with the bounds that its winners always had |
| `test_client.py`, whole copies | Stricter. It judges every snapshot that is made, and not only those that a waiter sees |
| `AccessControlTest`, `UsersTextTest`, `GuideTest`, `LargestRequests`, `over_http.py`, `table.test.ts` | Only more cases, or types |
