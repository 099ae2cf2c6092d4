# Rebuilding an element of a nested list or set, or updating a nested field, drops unknown fields

Reports: K26. Harm: lost data. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** From reading, and then in tests: an old program's edit dropped fields that it did not know, without a word.

**Cause.** A changed element cannot be told from a new one, and `update` replaced each field whole.

**Fix.** `update` treats each field as `put` does. An edit that both drops an element with unknown fields and adds a built one of the same type is refused with a `MappingException`.

**Cost.** An `update` of a built nested record reads its key. To replace such an element by another takes two puts, which may be in one transaction.

**Test.** `VersionsTest.anElementThatMayHaveBeenRebuiltIsRefusedRatherThanStripped`, `soIsOneOfASet` and `anUpdateOfANestedRecordKeepsItsUnknownFields`, which failed before the fix. Two older tests there shared an edit that swapped an element for a built one, and demanded the loss. That edit now adds and reorders, and the swap must be refused.

**Review.** A second person broke it in both directions. An element that was left alone counted as dropped if it was written with a field that it had lacked, so adding to such a list threw. And of two equal elements one could be rebuilt without a word. Elements are now counted, in either form. `VersionsTest.anElementCanBeAddedBesideOnesThatHaveAnUnknownFieldAndLackAKnownOne` and `soIsOneThatHasAnEqualBesideIt` failed before that. The change to the two older tests is sound, as the swap has a test of its own.
