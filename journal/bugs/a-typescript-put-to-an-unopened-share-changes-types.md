# A TypeScript `put` to an unopened share changes the types of fields that it did not edit

Reports: 51. Harm: lost data. State: fixed.

**Found by** the tester of public reports.

**How it showed.** A program fetched a record, changed one field and put it back. The decimal 12.50 became a float, and in a copy by JSON an instant became a string. Java could no longer list the map.

**Cause.** A write learns the stored types from the object that it replaces, or from the collection's first entry. It looked for both in the local copy, and took "not fetched" for "absent". Updates, also computed ones, appends and inserts did the same, and so did a write into an open range that had no entry yet.

**Fix.** `Edits` notes what the run could not see. When the body has returned, the call fetches all of that together. Such a *glimpse* is no read, so the write stays blind. The run is sent as it is unless a glimpse would have changed it, and otherwise the body runs again with the glimpses at hand. Ending the run at each write, as a read does, was rejected: a body that draws a fresh key would never commit, and a thousand puts would take a thousand round trips.

**Cost.** A transaction that writes values blindly to an unopened share takes one more round trip for each 256 keys, and waits while an object that it glimpses is in doubt. Counters, sets, deletes and updates without a `set` take none.

**Test.** `write-paths.test.ts` makes each of fifteen writes, and each pair, in an open and in an unopened share, and demands the same result. [A change of type after the glimpse or the snapshot](a-blind-typescript-write-races-a-change-of-type.md) is another bug.
