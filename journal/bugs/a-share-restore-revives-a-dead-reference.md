# `restore --shares` into another cluster makes a dead reference lead to an unrelated object

Reports: none. Harm: wrong answer. State: partly fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A reference to a deleted share led into the later share of that name, once both were restored into a new cluster.

**Cause.** The reference kept its generation, which the new cluster gave out again.

**Fix.** In another cluster, a reference to a share that the backup lacks gets a generation that no share has. For that, a moment of a continuous backup also lists the shares outside the pattern.

**Cost.** A successor refuses to restore a share onto itself if that has a dead reference, as the bytes differ.

**What is left.** A live reference to a share outside the pattern stays as it is, as documented. That is right in the same cluster and its successors. In an unrelated one it leads to the share of that name if the generations agree, as they do where nothing has been deleted.

A client cannot tell a restored successor from an unrelated cluster. So killing such references would kill sound ones in a successor, and those whose target a second run restores. Going by the name would revive dead references in a successor.

**Test.** `BulkCopiesTest.aDeadReferenceStaysDeadInAnotherCluster` and `ContinuousBackupTest.aReferenceOutOfTheRestoredSharesIsDeadJustIfItWasDead`, which failed before the fix. `BulkCopiesTest.aReferenceOutOfTheRestoredSharesLeadsToNoObjectOfAnUnrelatedCluster` is expected to fail.

**For users.** After `restore --shares` into an unrelated cluster, a reference to a share that was not restored can lead into that cluster's share of the same name.
