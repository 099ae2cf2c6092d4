# A forced old replica takes its group back from the server that it was drained to

Reports: none. Harm: lost data. State: partly fixed.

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

**What is left.** The forced replicas learn what they are from the directory. If they reach the true ones but no directory for longer than those hold out, a true replica stops as before, and keeps its files. The same goes for forced replicas that restart and elect nobody, or whose leader fails just then: they do not stop until a true leader reaches them. If the true replicas need a force before that, it can go on from the forced log. The directory's own group has none of these rules.

**Cost.** None in normal running. The server that has stopped needs an operator, as after any force that has left it out. In a group that has ever moved, a replica that a rightful force has left out may stop, or vote, some nine seconds later than it did.

**Test.** `RivalOfARecalledDrainTest`, whose first four stories lost a commit before the first fix. The tester's two stories on real servers, run once each, then kept the count at 302. Of the second way, `soItDoesIfOnlyOneOfThreeReplicasHasMoved` lost a commit or the leader before its fix, and `aForceThatKnowsOfTheMoveStillStartsTheGroupFromOldCopies` failed on the first form of that. The tester's story on real servers, run once with each of the two as the forced leader, now keeps the count at 301.
Two stories show what is left, and are expected to fail. In `noTrueReplicaStopsIfTheDirectoryIsDownWhenTheSidesMeet` a true replica stops, and the group has no majority. In `aFurtherForceLosesNothingIfServersFailWhenTheSidesMeet` a confirmed commit is lost, though a server that has it is up during the second force.

**Review.** A tester of the second fix read it, and ran these on real servers, once each. Two runs without a force, under load, with drains, kills, pauses and cuts, and with three replicas and one, broke no promise and stopped no replica as a rival. Eight rightful forces of a group that had moved, from old copies or empty disks, with the directory sound or forced too, each started the group, which then committed. The forced pair behind a cut left the count at 301.
In stories only, the tester showed the two cases that are left. In one more, a second force beside a restarted replica of the forced pair elected nobody, as before this fix. But in one of two runs the true replica was still running after 75 seconds, and `status` said that the group would recover by itself. By reading, each new term starts the `Defence` again.

**For users.** If you force a group on copies from before one of its replicas moved, while its other servers still run out of reach, and the directory is down or servers fail when the two sides meet, a further force can go on without what the others confirmed, so make sure that the missing servers are off before you force.
