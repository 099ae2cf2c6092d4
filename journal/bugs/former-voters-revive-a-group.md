# Old or empty disks of former voters revive a group as it once was

Reports: R3 P2 K24. Harm: lost data. State: fixed.

**Found by** the reviewer of replication, by the independent checker of the promises, and by the reviewer who gathered what the project knew or had hinted at.

**How it showed.** Server 1 was down while 4 replaced 3. Servers 2 and 3 then started from old copies, and with 1 they elected a leader that lacked all commits since the move. Two empty disks among four voters did the same.
With one replica, a drained server that came back from an old copy led the group beside its true holder.

**Cause.** A unanimous election trusted the members in the candidate's own log. A voter was removed while one that stayed had never heard of the newcomer. The directory's floor counted only for an empty log, and only as the server's own copy had it.

**Fix.** `Moves` removes a voter only when all that stay, or a majority of them and one more, have the last change on their disks. It promotes one newcomer at a time, and only when the removal could follow.
`Ballots` elects nobody if half of four or six voters are incomplete. A rejoining replica of a data group neither votes nor stands until its server has read a fresh directory, and then backs no log below that floor.
Group 0 goes by the newest directory that has been heard. Noticing copied folders, keeping the newer copy, and noticing two histories of the directory have their own pages.

**What cannot be fixed, and is given up.** Let group 0's voters be 1, 2 and 3 at time *t*, and let two be replaced later. Roll all three volumes back to *t*, and let no other server be reachable. Now take a second cluster that lost power at *t*.
The three servers hold the same bytes in both, and can get only each other's messages, so they act alike. The second cluster has lost nothing and must serve, so the first serves too. Only one of its present voters has lost a disk.
We checked this argument, and it holds for any rule that sees only the folders and the messages. It takes something from outside: a counter that cannot be rolled back, or an operator's consent at every cold start.
The first contact with a newer server stops the fork, and destroys nothing: [the whole servers](two-histories-of-the-directory-mix.md) if the directory has lost a version, and otherwise [each group that has lost a commit](old-copies-start-a-stopped-group.md).
`ForkedDirectoryTest.aRevivedClusterStopsAtItsFirstContactWithANewerServerAndDestroysNothing` and `LateWitnessTest` hold that. The directory notices it only within 1,024 elections, and a data group within 16,384.
A sole voter whose own volume is rolled back, with no server in reach that knows better, is the same case, also just after it was replaced and before the directory has heard so.

**Cost.** A move waits while a voter that stays is down, until that one is back or is removed. A cold start of a data group, or a restart of its sole voter, waits for group 0, and each start of a replica adds one read of the directory.
Two empty disks among four voters need a force. No format changes.

**Test.** In `MovingTest`: `aMoveWaitsForAVoterThatStaysAndIsAway`, `aVoterIsNotRemovedWhileOneThatStaysHasNotHeardOfTheNewcomer`, `twoEmptyDisksOfFourElectNobody` and `theFloorKeepsOldDisksAloneFromRevivingTheGroup`. `FormerVoterTest` has the fresh read. All five failed before the fix.
The expected failure is `MovingTest.volumesThatAreAllRolledBackDoNotReviveTheGroupThoughNoNewerServerIsInReach`. `rejoining.pml` has the rules under `FORMER_VOTERS` and `DIRECTORY`. Its case with four servers covers only one move, followed by two lost disks and one election.
On real servers the move of the first reproduction now waits for server 1, and the former sole voter serves nothing. When server 1 was let back for the move, old or empty folders on 2 and 3 then revived nothing.

`newDisksCannotReviveTheGroupBeforeItsMoveHasSettled` and `theFloorKeepsOneNewDiskFromRevivingTheGroupWithAnOldOne` made the move that is now refused. They reach the same state by two moves that are allowed: an absentee that knows only
the founders, one present and one former voter with the same lost disks as before, and the newcomers down. Their assertions are the same.
`DirectoryTest.emptyDisksDoNotHelpAnAbsenteeReviveAGroupAsItOnceWas` and `emptyDisksThatHearOnlyFromTheAbsenteeDoNotHelpItEither` changed in the same way.
`RemovingAServerTest` has five replicas instead of three, with which its move may still go on without the sleeper.

**Review.** A second person checked the argument, which holds, but for more cases than it named. Not every volume must be rolled back: a server that has been down since *t* holds those bytes anyway, and a cluster that lost power and one disk of three must serve too.
So one snapshot, one empty folder and one absentee are enough, [even without a move](old-copies-start-a-stopped-group.md). Some volume must be rolled back unnoticed, as a majority took part in what followed *t*, and half of the voters being incomplete elects nobody.
The four changed stories of revival keep their assertions, and each fails if the floor and the rule about incomplete voters are taken out.

**Closed** by [three later rules](../decisions/replication/votes-and-witnesses.md), which replace what this page says of forces, timeouts and expected failures. An empty disk no longer votes, so it cannot complete such a revival, and a client's bookmark stops one. `LateWitnessTest.oneOldVolumeBesideAnEmptyDiskAndAnAbsenteeNeedsNoWitness` and `LostHistoryTest` hold both. What remains is [the edge of the fault model](../../docs/promises.md#the-edge-of-the-fault-model). The expected failures have become [tests of the cure or of that edge](../changed-tests/witnesses.md#the-expected-failures).
