# A blind write of a `float` rounded a large whole `double` that it had not seen yet

Reports: none. Harm: lost data. State: fixed.

**Found by** a review of [the fix for lost digits](a-write-to-an-unopened-share-loses-digits.md).

**How it showed.** A newer program stored the `double` 16,777,217. Before that commit had reached an older program, the older put the record with the `float` 16,777,216, and the last digit was lost. A moment later the same put would have kept it.

**Cause.** A whole `double` is stored as an integer, and [the leader's check](../decisions/client/blind-writes.md) suspected no stored integer.

**Fix.** The leader cannot tell that `float` from a `long`. If it suspected all integers, blind updates of a large `long` would conflict whenever one value is the other rounded. So an attempt that writes such a `float` blindly now declares its field with a new guard, `FloatField`.

**Cost.** A new guard in version 9, which is also logged with a prepared attempt. An attempt that has one takes the slower path of validation.

**Test.** `EveryPathTest.andTheDigitsOfAWholeNumberThatNoFloatHolds` and the one after it.
