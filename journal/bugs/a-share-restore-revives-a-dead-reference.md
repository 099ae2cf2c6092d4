# `restore --shares` into another cluster makes a dead reference lead to an unrelated object

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A reference to a deleted share led into the later share of that name, once both were restored into a new cluster.

**Cause.** The reference kept its generation, which the new cluster gave out again.

**Fix.** In another cluster, a reference to a share that the backup lacks gets a generation that no share has. For that, a moment of a continuous backup also lists the shares outside the pattern. A live reference to one of those stays as it is, as documented. That is right in the same cluster and its successors, but in an unrelated one it holds only if the generations happen to agree. A client cannot tell a restored successor from an unrelated cluster, and going by the name would revive dead references in a successor.

**Cost.** A successor refuses to restore a share onto itself if that has a dead reference, as the bytes differ.

**Test.** `BulkCopiesTest.aDeadReferenceStaysDeadInAnotherCluster` and `ContinuousBackupTest.aReferenceOutOfTheRestoredSharesIsDeadJustIfItWasDead`, which failed before the fix.
