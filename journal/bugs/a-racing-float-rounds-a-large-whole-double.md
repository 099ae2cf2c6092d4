# A blind write of a `float` rounds a large whole `double` that it has not seen yet

Reports: none. Harm: lost data. State: open.

**Found by** a review of [the fix for lost digits](a-write-to-an-unopened-share-loses-digits.md).

**How it showed.** A newer program stored the `double` 16,777,217. Before that commit had reached an older program, the older put the record with the `float` 16,777,216, and the last digit was lost. A moment later the same put would have kept it.

**Cause.** A whole `double` is stored as an integer, and [the leader's check](../blind-writes.md) suspects no stored integer.

**Why it is open.** The leader cannot tell that `float` from a `long`. If it suspected integers, blind updates of a large `long` would conflict whenever one value is the other rounded. An attempt would have to say which of its numbers are floats, which takes a change of the protocol.

**Test.** `EveryPathTest.andTheDigitsOfAWholeNumberThatNoFloatHolds` is expected to fail.

**For users.** A blind Java write of a `float` can round a whole `double` above 16,777,216 that another program has only just stored in that field.
