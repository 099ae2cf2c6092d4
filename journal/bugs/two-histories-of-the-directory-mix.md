# Two histories of the directory mix, and one share's name opens another share

Reports: R5 K4. Harm: lost data. State: fixed.

**Found by** the reviewer of replication, and by the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A gateway was off while group 0 was forced to go on without the share `public`. The next share, `payroll`, got the same id. Through that gateway, `public` then read and wrote the objects of `payroll`.
The same happened after former voters had revived the directory, with no force at all.

**Cause.** Versions were compared by their numbers alone, and an update was laid over whatever rows a copy had. A forced directory also gave out the lost ids again, under which a group that was not forced could still hold objects.

**Fix.** Each leader of group 0 begins an era, and `History` tells whether two copies are of one history ([design.md](../../docs/design.md#why-nothing-is-built-on-a-lost-history)). A forced history replaces the other whole. Any other fork stops
the side that has lost versions, or both if that cannot be told. A stopped server keeps its files, tells the others of its side, and is named by `status`. The directory ignores requests from another history, a leader gives such a hub no copy, a server follows
no leader whose heartbeat is of an unknown era, and a process whose ids are from a lost history is closed. A force skips over a million ids.

**Cost.** Each election in group 0 makes a version, which every server fetches and saves. A copy lists up to 1,024 eras, of about 10 bytes each. A copy that is older than those is replaced whole without a check.
After a deliberate rollback, a single server that was not put back can stop the cluster, until its folder is emptied and the others are restarted. The peers' protocol, the directory's file and its log have changed.

**Test.** `ForkedDirectoryTest`, all of which failed before the fix. The first reproductions, `forked_directory` on real servers and `ForcedDirectoryTest`, no longer show. Two tests in `DirectoryTest` expected the very next id after a force. They now demand an id above all earlier ones, and the same list of shares. `Echoes` and `LateOrdersTest` read requests to the directory by hand, and follow their new layout.

**Review.** A second person found two faults in stories, which are now in `ForkedDirectoryTest` and failed first. If the order to force missed the replica that won the election, the force was neither counted nor given its skip of ids, and a returning gateway
then stopped the cluster. The replicas now tell each other of the order until it is logged. Since a replica now also counts no forced vote without the order, the story repeats the order, and no longer depends on that. And former voters that had been removed could stop a healthy cluster, if they were started from copies that were made while it was off. They now stop alone.
A stand-in that fetches the lost directory mixes nothing. By reading: if all the forced replicas restart before the era is logged, and can then elect without a second order, the force counts as a rollback, so that a server with lost versions stops the cluster.
