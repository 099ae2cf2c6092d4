# `find` on an index that is not unique answers from a dropped index

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the record.

**How it showed.** A `find` that began a second after its index had been replaced, during a short cut, returned no entries after the heal.

**Cause.** The gateway read the directory afresh at the end, but looked only for new shares.

**Fix.** [The commands no longer return](find-answers-from-a-dropped-index.md) while a lookup could begin with the old index and be answered.

**Test.** `DroppedIndexTest.aReplacementDoesNotReturnWhileAGatewayAndAGroupMayGoByTheOldOne`, with `false`.
