# Class loaders outlive a redeployment

Reports: K39. Harm: broken promise. State: fixed.

**Found by** the tester of everyday use, with five redeployments in Tomcat.

**How it showed.** Up to three class loaders stayed for good, each with a thread named `globalEventExecutor`. In some runs none did.

**Cause.** Netty's group of resolvers listens for the end of each loop, and Netty tells such listeners on a global thread. That thread ends itself a second later. By then Tomcat has stopped the class loader, so the task that would end it can fail to load a class, and the thread waits for ever.

**Fix.** `Sockets.connect` looks names up without Netty's resolvers, so nothing listens and the thread never starts. Netty 4.1 has a listener of its own, so there the last `close` waits for the thread.

**Cost.** On Netty 4.1, closing a JVM's last connection takes a second longer. Tomcat was run only with 4.2.

**Test.** `ConnectingTest.connectingLeavesNoWorkForAnotherThreadAtTheLoopsEnd`. In Tomcat, two of three runs had kept loaders. Now none of three did, and the thread was never seen.
