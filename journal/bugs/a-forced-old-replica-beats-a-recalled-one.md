# A forced old replica takes its group back from the server that it was drained to

Reports: none. Harm: lost data. State: partly fixed.

**Found by** a tester of the fix for [a drain that a force has lost](a-forced-directory-forgets-a-drain.md).

**How it showed.** With one replica, a group was drained from server 3 to server 2. Server 3 was put back from an older copy, forced alone, and cut off. The directory was put back and forced too, learned of the drain, and server 2 confirmed commits. When server 3 returned it led the group, and a count fell from 302 to 1. Server 2's replica stopped, and kept its files.
In a story the same happened though the directory was never forced, and with three replicas of which two had moved.

**Cause.** The forced term is the higher. A replica that leads was never stopped, whatever the directory said. It added the wanted voters to its own log, and so reached them. Gateways believed it too.

**Fix.** A leader is a *stranger* if its log lacks the group's floor, and either its own server or half of its voters are not holders. It then does not begin to serve, changes no voters, and tells the directory nothing. It stops, and keeps its files, once a fresh directory agrees and it has proved its lead, as a deposed leader looks the same.
A server ignores the announcements of a leader that its directory does not name as a holder, unless that leader has a later version.

**What is left.** A tester of this fix moved one of three replicas, put two of the old three back from copies, and forced them behind a cut. The other two went on confirming. When the cut healed the forced pair won, as most of its voters are holders, and a count fell from 301 to 1. If the drained server leads the pair, it can stop a true replica before it stops itself.

**Cost.** None in normal running. The server that has stopped needs an operator, as after any force that has left it out.

**Test.** `RivalOfARecalledDrainTest`, whose four stories lost a commit before the fix. The first was the expected failure. The tester's two stories on real servers, run once each, now keep the count at 302. `soItDoesIfOnlyOneOfThreeReplicasHasMoved` is the expected failure for what is left.

**For users.** If you force a group on copies from before one of its replicas moved, while its other servers still run out of reach, the forced replicas can win when they meet, and what the others confirmed is then only in their stopped replicas' files, so make sure that the missing servers are off before you force.

**Review.** A tester ran real servers under load with no force, through drains, grows, removals, kills, freezes and cuts: three runs of about three minutes, with one replica and with three, and over 300 moved replicas. No replica stopped, and no promise was broken. With one replica the count stayed at 302, whether the directory was forced or not.
With three replicas of which one had moved, the two old ones were forced behind a cut, and the other two then confirmed commits. Where the forced leader was still a holder, it won at the heal and a count fell from 301 to 1, in both runs. The true replicas kept their files. Where it was not, it stopped, but in two of four runs it had first stopped a true replica, and the group had no leader. Without the force the count stayed at 301.
