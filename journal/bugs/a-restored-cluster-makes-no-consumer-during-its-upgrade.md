# While a once-restored cluster is upgraded, no consumer and no continuous backup can be begun

Reports: issue 78. Harm: broken promise. State: fixed.

**Found by** the tester of running a cluster.

**How it showed.** At an upgraded gateway, `hawser consumers --create` answered "there is no consumer… create it with: hawser consumers --create".

**Cause.** Version 10 has one request that opens and creates. A gateway refuses to create by it in a restored cluster, since a client of 0.5.0 [would start a lost consumer anew](a-lost-consumer-starts-anew.md). But later clients send it too until the switch.

**Fix.** Later clients look at the list first, and send it for a missing consumer only to create it. The gateway knows them by their hellos, and allows that. It also allows it for operators' sessions, which 0.5.0's continuous backup has.

**Cost.** None.

**Test.** `InheritedConsumersTest.aRestoredClusterMakesAConsumerBeforeItsUpgradeHasEnded`.
