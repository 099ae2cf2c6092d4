# `GET /v1/find` misses entries by the reference that they were written with

Reports: 51. Harm: wrong answer. State: fixed.

**Found by** the tester of public reports.

**How it showed.** A lookup with the JSON of a commit gave no entries.

**Cause.** A reference without a generation has a placeholder, which only commits replaced.

**Fix.** Commits and lookups both go through `NamedShares`. A reference to a share that does not exist gives 404 in both.

**Test.** The seeded test in `over-http.test.ts`.
