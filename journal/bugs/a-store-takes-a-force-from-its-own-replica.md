# A store takes a force from its own replica, though its other groups do not fit

Reports: none. Harm: crash. State: fixed.

**Found by** the developer of the fixes for forces, by reading.

**How it showed.** In a story, a store's replica of group 0 had fallen behind, while its copy of the directory had learned of an added group. The directory was forced without that group. At the store's next start its replica heard of the force before its heartbeats did.
The store took the forced directory, and crashed with "there is no group 2". By reading, it would also have failed to recall a lost move of its groups.

**Cause.** `DirectoryCopy.offerOwn` replaced the copy with any forced version. Only versions from other servers were checked against the groups that the store holds.

**Fix.** The same check is made, leaving out group 0, whose replica has followed the force. If the other groups do not fit, the store stops and [goes over to the forced directory](a-forced-directory-forgets-a-drain.md) as any other does.

**Cost.** Such a store needs a restart. By reading, the forced leader itself stops too, if it learns of such lost versions between its election and the commit of its first entry. With one replica the directory must then be forced again.

**Test.** `ForgottenDrainTest.aStoreThatHearsOfTheForceFromItsOwnReplicaGivesUpALostGroupToo`. No story has a lost move or the leader's case, and nothing ran on real servers.

**Review.** A tester ran the story on three real stores, once with the store's replica of group 0 left behind by a cut, and once without. Both times it stopped without a crash, the status named groups 0 and 2, it changed over at a restart, and a group 2 could be added again. But both times it heard of the force from another server first, so the new path was only read.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
