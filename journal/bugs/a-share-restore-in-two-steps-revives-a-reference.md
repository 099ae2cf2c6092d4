# After `restore --shares` in two steps, a reference can lead into a later share

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** A share was restored into a new cluster, and then one that referred to it. The reference led nowhere. After the name was used again, it led to an unrelated object.

**Cause.** A live reference out of the pattern keeps its generation, which a new cluster gives out again. This is what is left of [an earlier bug](a-share-restore-revives-a-dead-reference.md).

**Fix.** The second fix of that bug. Such a restore is refused until `--references` is given. The reference then leads to a share that exists, or is dead for good.

**Test.** `BulkCopiesTest.aReferenceThatIsRestoredAfterItsTargetLeadsIntoNoLaterShare` and `sharesThatAreRestoredByNameFindEachOtherInAnyOrder`.
