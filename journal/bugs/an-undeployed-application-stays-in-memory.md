# An undeployed web application stayed in memory

Reports: a rerun of earlier cases. Harm: broken promise. State: fixed.

**Found by** a rerun of the earlier testers' cases. It was a regression in 0.6.0.

**How it showed.** An application in Tomcat made an asynchronous call, closed its connection and was undeployed. Each time Tomcat logged a leak, and class loaders stayed for good.

**Cause.** A thread-local kept the last call's place in the order of writes on every thread that had made such a call.

**Fix.** The thread holds only a weak reference, and calls under way keep their order alive. The guide again says that the library's threads end with the last connection.

**Test.** `UndeployingTest`, which waits for the application's class loader to be collected.
