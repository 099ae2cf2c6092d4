# Servers on each other's data folders destroy every copy

Reports: R1. Harm: lost data. State: fixed.

**Found by** the reviewer of replication.

**How it showed.** Six of nine servers were started on each other's folders, and discarded all copies of two groups. A log of another cluster won an election, and `init` took a folder that had a log.

**Cause.** No file named the server, and only the directory's files named the cluster.

**Fix.** A folder gets a label before its first log: an empty file, `server-ID-of-CLUSTER`. A name cannot be torn or rot, so the label adds no way to fail. A server refuses another label, two labels, a directory of another cluster, and a log without a label. So does `init`.

**Cost.** The folder's format. A server cannot change its id and keep its folder, even if it is only a gateway.

**Test.** `DataFolderTest.serversRefuseEachOthersFoldersAndChangeNothing` and the three after it, which failed before the fix. On real servers, swapped folders, a foreign log and `init` over a log no longer show.

**Review.** A second person followed a loss of power through the writing of the label, by reading, and found no fault.
