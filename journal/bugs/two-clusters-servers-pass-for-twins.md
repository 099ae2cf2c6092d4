# An empty server takes two clusters' servers for twins

Reports: none. Harm: crash. State: fixed.

**Found by** a tester who reviewed [the fix for empty servers](an-empty-server-joins-another-cluster.md).

**How it showed.** An old cluster's server 3 still ran, and greeted an empty server first. That told the live cluster's server 3 to end, in 2 of 22 starts.

**Cause.** A server without a cluster hears the servers of any, and took two runs under one id for twins.

**Fix.** An inquiry that begins while the server has no cluster finds no twin. It closes the connection, and the greeter tries again. Once the server has joined, the other cluster no longer answers it.

**Cost.** An empty server notices real twins only after it has joined. It still hears one run of an id at a time.

**Test.** `NettyMeshTest.aServerWithoutAClusterDoesNotTakeTwoClustersServersForTwins`, which failed before the fix.

**Review.** A tester read the change and repeated the case on real servers. No server ended in 16 empty starts. The bug was rare, so that alone proves little.
