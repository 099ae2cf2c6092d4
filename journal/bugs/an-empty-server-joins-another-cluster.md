# A server with an empty folder joins another cluster

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A cluster had been restored onto the same stores, and a gateway of the old one still ran. A store then lost its disk, and took the old cluster's directory from that gateway, which was none of its seeds.

**Cause.** A server without a directory fetched one from whoever it heard first.

**Fix.** It fetches only from a seed, unless all its seeds have said that they are empty too. Until it has a cluster, no greeting changes a seed's address.

**Cost.** An empty server waits while none of its seeds that has a cluster is in reach at the configured address. Its log says so, and naming a running server in `[seeds]` ends that.

**Test.** `HeartbeatsTest`, and `NettyMeshTest.aServerWithoutAClusterKeepsTheAddressOfASeedWhoseIdAnotherClusterHasToo`. All failed before the fix.
