# `restore --shares` into another cluster makes a dead reference lead to an unrelated object

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A reference to a deleted share led into the later share of that name, once both were restored into a new cluster.

**Cause.** The reference kept its generation, which the new cluster gave out again.

**Fix.** In another cluster, a reference to a share that the backup lacks gets a generation that no share has. For that, a moment of a continuous backup also lists the shares outside the pattern.

**Cost.** A successor refuses to restore a share onto itself if that has a dead reference, as the bytes differ.

**Second fix.** A live reference to a share outside the pattern stayed as it was. In an unrelated cluster it led to the share of that name if the generations agreed, as they do where nothing has been deleted. In another history such a restore is now refused before it changes anything, until `--references` says what those shares are to the backup's. Whatever is chosen, no reference keeps a generation that the cluster may give out later.

Nothing tells a successor that 0.4.0 restored from an unrelated cluster, so no rule could decide alone: killing the references would kill sound ones in a successor, and going by the name would revive dead ones there. The cost is that a successor needs the option too. A backup of a cluster without history now names its history, so that its own cluster needs none.

**Test.** `BulkCopiesTest.aDeadReferenceStaysDeadInAnotherCluster` and `ContinuousBackupTest.aReferenceOutOfTheRestoredSharesIsDeadJustIfItWasDead`, which failed before the fix. `BulkCopiesTest.aReferenceOutOfTheRestoredSharesLeadsToNoObjectOfAnUnrelatedCluster` has the second fix.
