# A forced directory forgets a drain, and `status` advises emptying the only copies

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the fixes for forces.

**How it showed.** With one replica, group 3 was drained to the server of group 2. The directory was forced from an older copy while the other stores were off. That server then stopped with both groups, and `status` said to start it with an empty folder,
and then to force them. Both lost everything. With three replicas, all three holders of a moved group stop.

**Cause.** A store stops if the lost versions have moved its groups' replicas, and the forced directory was never told where those had gone. The advice was a fixed text.

**Fix.** The store stops as before, and then tells the directory where the lost versions had each such group (`RecallReplicas`). The directory takes that over if it is further on, and the group has had no leader since the force. The store then fits the directory,
and `status` says to restart it with the same folder. Otherwise `status` names its groups that have no leader, and says not to empty it. `force-rejoin` refuses a group of which such a store has a replica, and no longer ends by telling the operator to wipe the missing servers.

**Cost.** The directory's log has a new command, and a server's report a new field. A group is unavailable until its stopped stores have been restarted. To force it without them, they must be switched off.

**Test.** `ForgottenDrainTest` and `LostDrainTest`. The tester's story on real servers, changed to follow the new advice, keeps all commits.

**Second fix.** A store still stayed stopped with all its groups if it had a replica of a group that was added in the lost versions, or of group 0 by those versions, or of a group that had since been led elsewhere, or had had more moves ordered than the lost versions had.
Those first three kinds of replica are now *given up*. A stopped store goes on fetching the forced directory, and saves it once all its other groups fit. At its next start it copies all its files to `lost-N.*`, forgets those groups in its log, and takes that directory (`Changeover`).
So a lost group's number can be used again. Recalling an added group was rejected, as the forced directory may have given out its number, and resolved ids without it.
A store with a replica of group 0 now recalls its moves too. Which entry is further on is told by floors and holders, and no longer by the count of moves. And where `status` offers to force a group that has not been heard, it says to start all sound stores first.

It costs the room for a second copy of the data folder, until an operator removes it. The folder has new files, and the log a state that says that a group is forgotten. A store that a force has stopped now takes that force's side at any restart, if it can.
`theOtherGroupsOfAStoreThatHasFoundedALostOneGoOn` was the expected failure, and `ForgottenDrainTest` has five more stories. One cuts the power before each of the first 70 changes to the disk. On real servers, a force that had lost two added groups and a drain of group 0 kept all commits of the other groups, and the numbers were used again.

By reading, a store must wait for an operator in two cases. In one, a group has gone on without it, and has moved other replicas but still names this one. A drain of the store then lets it keep its other groups.
In the other, an operator has removed a server to which the lost versions had moved the group. That group must be forced, after which the store gives up its replica.

**Review.** A tester repeated the first case on real servers and followed the new advice, which kept all commits. So it did with three replicas, and with all servers killed just after the drain was ordered.
But it opened [a way to lose data](a-forced-old-replica-beats-a-recalled-one.md), which has been closed since.

**Review.** A tester tried the second fix on real servers. With one replica, two stores were each killed during the copy, after it, and about when they took the directory. Their other groups kept all commits, and the lost numbers were used again, also through a restart. The files `lost-1.*`, without the prefix and with a force, gave back all commits of the lost groups. A crash just after the copy makes a second one, `lost-2.*`, which needs as much room again.
With three replicas, a store that the force had left out gave up group 0 and an added group, and undid nothing, in two runs. Its replica of the other forced group stayed stopped, as it should. No run without a force gave up a group. A full disk was not tried.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
