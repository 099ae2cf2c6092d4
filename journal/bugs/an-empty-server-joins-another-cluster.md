# A server with an empty folder joins another cluster

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A cluster had been restored onto the same stores, and a gateway of the old one still ran. A store then lost its disk, and took the old cluster's directory from that gateway, which was none of its seeds.

**Cause.** A server without a directory fetched one from whoever it heard first.

**Fix.** It fetches from a seed, and from another server only once no seed has offered a directory for 1.5 s. Until it has a cluster, no greeting changes a seed's address.
A first version never took another's unless all seeds were heard to be empty, and the simulation's forces then failed. With all seeds down or empty, a server that is left over cannot be told from the last that has the cluster's directory, so it must be stopped, as the guide to restoring says.

**Cost.** An empty server whose seeds are all down or empty joins 1.5 s later. It needs the right address of a seed that runs.

**Test.** `HeartbeatsTest`, and `NettyMeshTest.aServerWithoutAClusterKeepsTheAddressOfASeedWhoseIdAnotherClusterHasToo`. All failed before the fix.

**Review.** A tester repeated the first case on real servers, and all six empty starts joined the right cluster. So did four beside old servers that had the seeds' ids. But an empty server took two clusters' servers of one id for twins, and had one of them end. If that id was none of its seeds, it was the live cluster's server that ended, in 2 of 22 starts. That is [mended](two-clusters-servers-pass-for-twins.md).

The wait of 1.5 s [was too short](an-empty-server-joins-a-stranger-while-its-seeds-are-down.md), and the first version is now the rule.
