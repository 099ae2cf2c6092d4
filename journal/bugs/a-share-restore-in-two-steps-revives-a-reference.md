# After `restore --shares` in two steps, a reference can lead into a later share

Reports: none. Harm: wrong answer. State: open.

**Found by** the tester of the fixes to the operator's tools.

**For users.** Restore shares that refer to each other in one `restore --shares`, or a reference may lead nowhere, and later into another share of that name.

**How it showed.** A share was restored into a new cluster, and then one that referred to it. The reference led nowhere. After the name was used again, it led to an unrelated object.

**Cause.** A live reference out of the pattern keeps its generation, which a new cluster gives out again. This is what is left of [an earlier bug](a-share-restore-revives-a-dead-reference.md).

**A fix that has not been tried.** A restore could keep such a reference only if the cluster has that name and generation now. That would close this case, but not the one in which the generations agree by chance.

**Test.** `BulkCopiesTest.aReferenceThatIsRestoredAfterItsTargetLeadsIntoNoLaterShare` is expected to fail.
