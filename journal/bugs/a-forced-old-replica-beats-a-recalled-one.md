# A forced old replica takes its group back from the server that it was drained to

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the fix for [a drain that a force has lost](a-forced-directory-forgets-a-drain.md).

**How it showed.** With one replica, a group was drained from server 3 to server 2. Server 3 was put back from an older copy, forced alone, and cut off. The directory was put back and forced too, learned of the drain, and server 2 confirmed commits. When server 3 returned it led the group, and a count fell from 302 to 1. Server 2's replica stopped, and kept its files.
In a story the same happened though the directory was never forced, and with three replicas of which two had moved.

**Cause.** The forced term is the higher. A replica that leads was never stopped, whatever the directory said. It added the wanted voters to its own log, and so reached them. Gateways believed it too.

**Fix.** A leader is a *stranger* if its log lacks the group's floor, and either its own server or half of its voters are not holders. It then does not begin to serve, changes no voters, and tells the directory nothing. It stops, and keeps its files, once a fresh directory agrees and it has proved its lead, as a deposed leader looks the same.
A server ignores the announcements of a leader that its directory does not name as a holder, unless that leader has a later version.

**A second way.** A tester of this fix moved one of three replicas, put two of the old three back from copies, and forced them behind a cut. The other two went on confirming. When the cut healed the forced pair won, as most of its voters are holders, and a count fell from 301 to 1. If the drained server led the pair, it could stop a true replica before it stopped itself.

**Its fix.** What counts is who follows the leader. One that lacks the floor goes on only once a majority of its voters are holders *and* hold its first entry. That majority overlaps any that the holders could form by themselves, and a force by the present directory has it, as it orders only holders.
A forced leader that owes its majority to a server that has left stops. So does a forced follower of such a server, or its log would pass for the best in the next force.
Meanwhile the true replicas hold out (`Defence`). One that holds the floor of a group that has moved ignores a forced candidate, and a forced leader that contradicts it, for 20 election timeouts in each term. An order to force it that knew of the floor ends that, and so does a floor that it lacks.
The first form held out for ever. A rightful leader that needed that very replica as a voter then never raised the floor, and `status` named no problem.

**A third way.** The tester of that fix showed two more cases in stories. If the directory was down when the sides met, a true replica stopped, as it held out only for some seconds. If servers failed just then, a further force went on from the forced log, though a server with every commit was up: the survey compared only where the logs end.
Its developer found a sibling that needs no further force. If the third replica goes back to an old copy too, most holders follow the forced leader. The server that the group has moved to is no voter by that log, and was never asked.

**Its fix.** Each replica reports where forces have made its log skip terms (`Gaps`). If the best log has skipped the floor, and a surveyed replica has the floor, the force is refused, and `status` names both sides in place of saying that all will recover.
A leader whose log has skipped the floor asks the holders, if some are not its voters (`Canvass`), and serves nobody if one has the floor. The seconds of the `Defence` count from a fresh read of the directory.
The true log is not chosen automatically, because that would not be sound. A directory that was put back to before a rightful force shows the same picture, and then the forced log has the later commits.
A rightly forced leader also stopped if a drained server acknowledged before a slow holder. It now gives the holders three seconds.

**What is left.** A force cannot tell a dead server from one that is out of reach. If most holders are on old or empty disks, and every server with the floor is silent, the forced log goes on, as after a rightful force. The replica that was left out stops when it returns, and keeps its files.
A holder that is slower than three seconds can still make a rightly forced leader stop, until a restart. The directory's own group has none of these rules.

**Cost.** None in normal running. The server that has stopped needs an operator, as after any force that has left it out. In a group that has ever moved, a replica that a rightful force has left out may stop, or vote, some nine seconds later than it did, and not while it cannot read the directory.
A force on copies from before a move serves two seconds later. If the server that it has left out returns before then, the group waits for the operator's choice. The report that a server gives to a survey has one more field.

**Test.** `RivalOfARecalledDrainTest`, whose first four stories lost a commit before the first fix. The tester's two stories on real servers, run once each, then kept the count at 302. Of the second way, `soItDoesIfOnlyOneOfThreeReplicasHasMoved` lost a commit or the leader before its fix, and `aForceThatKnowsOfTheMoveStillStartsTheGroupFromOldCopies` failed on the first form of that. The tester's story on real servers, run once with each of the two as the forced leader, now keeps the count at 301.
Of the third way, `noTrueReplicaStopsIfTheDirectoryIsDownWhenTheSidesMeet` and `aFurtherForceLosesNothingIfServersFailWhenTheSidesMeet` were expected failures. The second now demands the refusal, and follows its advice. `norDoesItIfTheCommitsAreLeftOnAVoterOfTheForcedLog`, `aForcedLeaderWaitsWhileTheServerThatTheGroupMovedToHasWhatItLacks`, `soItDoesIfThatIsOneOfItsFiveVoters` and `soItDoesIfTheDrainedServerAcknowledgesBeforeASlowHolder` fail without this fix too.

**Review.** A tester of the second fix read it, and ran these on real servers, once each. Two runs without a force, under load, with drains, kills, pauses and cuts, and with three replicas and one, broke no promise and stopped no replica as a rival. Eight rightful forces of a group that had moved, from old copies or empty disks, with the directory sound or forced too, each started the group, which then committed. The forced pair behind a cut left the count at 301.
In stories only, the tester showed the two cases of the third way. In one more, a second force beside a restarted replica of the forced pair elected nobody, as before this fix. But in one of two runs the true replica was still running after 75 seconds, and `status` said that the group would recover by itself. That force is now refused.

**Review.** A tester of the third fix read it, and ran these on real servers with three replicas, once each unless it says otherwise. Every rightful force started its group: from old copies, from a copy and an empty disk, with the directory forced too, and again after the forced leader had been killed at once. No refusal or wait was without a way out. Each of the three in the operations guide worked, and the one that keeps the true commits kept all of them.
**A part of the bug is left.** An old pair was forced behind a cut, the true side then confirmed three commits, and the third replica went back to a copy. If the server that the group had moved to was paused for 8 s when the sides met, the count fell from 302 to 1, twice of twice, with no further force. Without the pause, or without the force, the group waited. Those commits were confirmed after the force, so they are not what its operator gave up, though the guide warns against forcing while other servers run. A force that took in the directory as well let both sides serve, and a count fell from 301 to 1. The true servers kept their files each time.
**The new advice can cost commits.** After a rightful force the floor stays old while the server that was left out is off or stopped. If that server returns, `status` reports two histories and advises switching the forced servers off, though they are serving. It does not say that this gives up all that they have confirmed. Following it took a count from 301 to 2.
Also, `force-rejoin` reports success while the leader still waits, and a client that was started just then was closed for good. If the server that a leader waits for dies, `status` blames a gateway's network.
The expected failure is `nothingIsLostIfThatServerIsOutOfReachWhenTheSidesMeet`. The advice and the early success [have been mended](status-advises-giving-up-a-rightful-force.md). Five replicas and slow holders were not tried on real servers.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
