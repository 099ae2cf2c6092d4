# On a secured cluster, a restore takes every consumer from its owner

Reports: a-restore-takes-a-consumer-from-its-owner. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** After a restore, a consumer's creator was told that it belonged to another identity, and to use another name. An application that did so never heard of the gap.

**Cause.** An identity's number is a hash of its name with the cluster's secret. The restore copied the number, but a restored cluster has a new secret.

**Fix.** The gateway derives the number again from the name, which every backup with consumers has. A consumer from a cluster without security keeps the number 0.

**Cost.** None. In a cluster that was restored before the fix, an admin must remove such consumers.

**Test.** `InheritedConsumersTest.aRestoredConsumerBelongsToItsIdentityUnderTheNewSecret`, which failed before the fix.
