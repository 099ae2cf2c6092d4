# A forced directory forgets a drain, and `status` advises emptying the only copies

Reports: none. Harm: lost data. State: partly fixed.

**Found by** a tester of the fixes for forces.

**How it showed.** With one replica, group 3 was drained to the server of group 2. The directory was forced from an older copy while the other stores were off. That server then stopped with both groups, and `status` said to start it with an empty folder,
and then to force them. Both lost everything. With three replicas, all three holders of a moved group stop.

**Cause.** A store stops if the lost versions have moved its groups' replicas, and the forced directory was never told where those had gone. The advice was a fixed text.

**Fix.** The store stops as before, and then tells the directory where the lost versions had each such group (`RecallReplicas`). The directory takes that over if it is further on, and the group has had no leader since the force. The store then fits the directory,
and `status` says to restart it with the same folder. Otherwise `status` names its groups that have no leader, and says not to empty it. `force-rejoin` refuses a group of which such a store has a replica, and no longer ends by telling the operator to wipe the missing servers.

**Cost.** The directory's log has a new command, and a server's report a new field. A group is unavailable until its stopped stores have been restarted. To force it without them, they must be switched off.

**Test.** `ForgottenDrainTest` and `LostDrainTest`. The tester's story on real servers, changed to follow the new advice, keeps all commits.

**Still open.** A store stays stopped with all its groups if it has a replica of a group that was added in the lost versions, or of group 0 by those versions, or of a group that has since been led elsewhere, or has had more moves ordered than the lost versions had. Its files are kept, but nothing brings its sound groups back.
`theOtherGroupsOfAStoreThatHasFoundedALostOneGoOn` is the expected failure. And while the target of a lost move is off, nothing shows that the group's old server has no data, so `status` still offers a force there.

**Left to try.** Let such a store set aside the files of just the groups that do not fit, and take the forced directory. The log is shared by all groups and names them by number alone, so it needs `addedIn` first. Or let the directory recall added groups too.

**Review.** A tester repeated the first case on real servers and followed the new advice, which kept all commits. So it did with three replicas, and with all servers killed just after the drain was ordered.
But the fix opens a way to lose data, which takes a second old disk and a second force. The drained server is put back from a copy too, and its group is forced there while the directory is out of reach. The directory, which knows nothing of that, takes the recalled move, and the heir confirms commits.
When the drained server returns, its forced term wins. The heir's replica stops with those commits in its files, and the group goes on from the old copy, while `status` says that it has no majority. The old copy won in 4 of 4 runs if its server had been cut off, and in 1 of 2 if it had been switched off.
Before the fix the group stayed unavailable. By reading, `placedAs` counts the old holder as leaving, so its replica is not stopped for commits that the floor does not cover, and one that already leads is never stopped. That has [a page of its own](a-forced-old-replica-beats-a-recalled-one.md).

**For users.** If a forced directory has lost an added group or a move of group 0, the stores that had those stay stopped with all their groups, so start every server that has a sound disk before you force anything, and restore a backup if a group's only copies are on such stores.
