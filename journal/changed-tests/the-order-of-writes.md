# Changed tests: the order of writes has no condition on time

| Test | Was | Is |
|---|---|---|
| `VersionsTest.puttingWhatWasReadSendsNothing` | An older program that puts what it has read sends no write | It sends exactly the stored bytes, with the newer fields. Leaving the write out lost the last of overlapping writes |
