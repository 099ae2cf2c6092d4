# Servers and clients of 0.5.0 keep three wrong answers until they are upgraded

Reports: issue 78. Harm: wrong answer. State: open, without a test.

**Found by** trials of the rolling upgrade, and a review of the journal's caveats.

**How it showed.** There were four cases, of which new servers can mend one.

| Case | Where it lies |
|---|---|
| A consumer of 0.5.0 [stops for good at a note](a-note-stops-a-feeds-consumer.md) | Mended. A gateway leaves `$keys` and `$imports` out of its pages. It keeps them for operators' sessions, which backups have |
| A gateway of 0.5.0 calls a request over HTTP `refused` whose id has committed | That gateway makes the answer itself |
| A leader of 0.5.0 takes 5 and 5.00 for distinct values of a unique index | That leader validates alone, and its followers must apply what it has decided |
| A Java watcher of 0.5.0 [misses a deleted share's last commits](a-frozen-watcher-missed-commits.md) | That client does not read the notice's time, and the gateway no longer has the commits |

A test of the other three would have to run that release.

**Cost.** A gateway copies each page for a client of 0.5.0.

**Test.** `OlderConsumersTest`, for the first.

**For users.** While servers or clients of 0.5.0 are left, resolve an id that HTTP calls `refused`, write no decimals to a unique index, and do not count on a watcher for a deleted share's last commits.
