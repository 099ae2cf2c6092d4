# A Java local index on a `byte[]` found nothing

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** a tester of the clients.

**How it showed.** `find` gave no entry for the very bytes that one had.

**Cause.** Attributes were compared with `equals`, and an array equals only itself.

**Fix.** An attribute that is an array of bytes is compared by its contents, as in TypeScript.

**Test.** `TrueAnswersTest.anIndexFindsBytesByTheirContents`.
