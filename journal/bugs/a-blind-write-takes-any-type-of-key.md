# A blind write with the wrong type of key was confirmed, and nobody saw it

Reports: a review. Harm: wrong answer. State: fixed.

**Found by** a tester of [lookups](../decisions/store/lookups.md).

**How it showed.** Keys of each type are stored under a prefix of their own. So a put of `"7"` into a map of integers went to a second map of that name. The first map's readers saw nothing of it, and a delete was confirmed while the entry stayed. From then on readers with the wrong type got no error either, as they found keys of their own. Nothing that was stored was harmed. Both clients did this in a share that was not open, as did HTTP, and `hawser import` in any share.

**Cause.** The type was checked against a key that a read had brought, and a blind write reads nothing.

**Fix.** A write to a map or set that is not open first fetches one key of it, unless the run has read in it. That is no read, so it makes no conflict. The connection remembers the types that have passed. An import looks at all its collections before it writes any.

| Other option | Why not |
|---|---|
| The leader denies the write | It would search an ordered structure for each new key, on the deciding thread |
| Readers throw if a name has two types | One wrong program would stop all the right ones |
| Remember an empty map as checked | A delete, or a put that aborts, would pass the type for good |
| The first write reads the other types' ranges | That would close the race below, but every write to an empty map would cost the leader range checks |

**Cost.** One round trip for a connection's first blind write to each map or set, and for each while that is empty. In TypeScript the body then starts again. An import with `--overwrite` or `--keep-existing` now opens occupied shares twice, as one without them does.

**What is not checked.** This fix left [a race on an empty map](two-programs-give-a-map-two-types-of-key.md), and its memory [went stale](a-kept-map-skips-the-check-of-its-key-type.md). Both were fixed later. A collection of another kind is no error: a name and a kind together identify one, as the guide has always said, and programs may have a queue and a map called `jobs`.

**Test.** `RemoteShareTest.soDoesABlindWriteAlsoAfterOneThatFoundTheMapEmpty` and its twin in `remote.test.ts`, `test_wrong_type_of_key` over HTTP, and `ImportExportTest.keysOfAnotherTypeThanTheMapHoldsAreRefusedBeforeAnythingIsWritten`.
