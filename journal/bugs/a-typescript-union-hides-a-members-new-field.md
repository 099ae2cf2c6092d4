# A TypeScript union hides a member's new field

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester who read the client.

**How it showed.** A newer program added `minutes` to a union's member `Lift`, and its member `Pause` already had a field of that name. An older TypeScript program put a `Lift` that it had built, and the field was dropped without an error. A spread and an `update` kept it.

**Cause.** A union's shape listed the fields of all its members, so that field counted as known. HTTP's `knows`, which Python uses, was such a list too.

**Fix.** Both now list the fields under each member's name, and the leader is given the tree of a sealed type, as by Java. A shape that lists them together still reads, appends, and [updates a member that it names](a-typescript-update-changes-a-union-member-that-it-does-not-know.md). It is [refused](a-flat-union-shape-with-any-still-drops-a-members-new-field.md) where it replaces or removes a record. Over HTTP, only the names under a record's own `$type` count, and the 400 prints them.

**What else was weighed.** Refusing only a put that drops a field of the same member would have kept more old programs running. But a delete beside a rebuilt copy loses the field too, and the refusal would depend on the data, and so come in production.

**Cost.** Programs that replace or remove the records of a union must change their shape or their `knows`. A union's record is searched once more for its `$type` when it is read, and its put has a guard in place of a `Replace`. Other records pay one test of their layout, and over HTTP one search of their fields' names. In three alternating runs on a busy machine, decoding a union's record took 690, 700 and 1,340 ns, against 560 ns, and any other record 470 ns in both.

**Test.** `unions.test.ts`, which tries every way for two members to share three names, the last test of `missing-fields.test.ts`, `SealedRecordsTest`, and a test of sealed types in `test_client.py`.
