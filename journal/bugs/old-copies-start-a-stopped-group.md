# Old copies that are put back under a stopped group start it without a warning

Reports: K25. Harm: lost data. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** With old copies of most of its folders, a group elected a leader that lacked confirmed commits.

**Cause.** An old folder looked like one that had only fallen behind.

**Fix.** `log-extent` holds its own time of birth, and is a new file each time that it is written. So a copy is noticed, even one that was written over the present files, and all its groups count as incomplete. A probe finds out whether the file system and the JDK give times of birth, as the JDK otherwise gives that of the last change.

No fix is possible for snapshots of all volumes: the servers then hold the same bytes, and get the same messages, as after a loss of power at that time. The same holds if one of three has been down since the snapshot of the second, and the third starts empty: that is a loss of power with one lost disk, after which the group must serve. Otherwise, if only some are rolled back, any other server that remembers more objects, as it does [for a sole voter](a-sole-voter-answers-from-an-old-disk.md). A replica elects no leader until all servers have answered, or for a second. 

A server that is heard only later stops the group too. A late objection to one volume could not do that: it does not show whether the others had the commits, and a group that has lost nothing must go on.
So every server remembers how far each data group's leader has committed, as a bookmark, and asks each later leader whether it holds that (`SeenCommits`). A leader that has committed since the question, still lacks it, and has not been forced, stops all replicas as incomplete (`Fork`).
They keep their files, and stay stopped through restarts, until a force. The directory [has its own rule](two-histories-of-the-directory-mix.md).

**What is left, and is given up.** Until it meets such a server the group serves, and if there is none it serves for ever. No rule can tell that start from one after a loss of power, as shown above. It would take a counter outside the volumes, or an operator's consent at every cold start.
A witness also lacks the last 100 ms, and the last second before a crash of its own. A group that has had 16,384 elections before the contact has forgotten the era, and cannot tell. Any bounded memory has such a limit. Group 0 is stopped only if it has lost a version, and not for lost fences alone.

**Cost.** After most of a group's folders were copied at once, it needs `force-rejoin`, even if the copies are current. That loses nothing. Each store sends every other server ten small messages a second, and a cold start takes up to a second longer if a server is down. The late check adds two fields to a leader's announcement, two messages for each server after each election, one message between replicas, and a list to the file `witness`.

**Test.** `LostFilesTest.oldCopiesOfMostFoldersStopTheGroup`, `anOldCopyIsNoticedThoughItWasWrittenOverThePresentFiles` and `DataFolderTest.copiedFoldersStartOnlyWithAnOperatorsConsentAndLoseNothing`, which failed before the fix. So did five cases of `LateWitnessTest`, before the late check. Two more hold that one old volume, and a witness that slept through a force, stop nothing. `LostFilesTest.oldSnapshotsOfAllVolumesStopTheGroup` and `oneOldSnapshotAndOneEmptyDiskStopTheGroup` are expected to fail, as is `LateWitnessTest.itDoesSoThoughThePowerFailsBeforeTheWitnessHasSavedAnything`.

**Review.** A second person found the argument sound only for snapshots of all volumes, and built the witnesses for three replicas too (`DataFolderTest.snapshotsOfMostVolumesStopTheGroupIfAServerThatLacksTheCommitsRemembersMore`, which failed before). The false alarm that had stood against that is gone, as a store ignores what was heard before its present log began (`aServerThatSleptThroughTheReplacementOfDisksRaisesNoAlarm`, which fails without that rule). JDK 17 and 25 give the same time of birth on ext4. No other file system was tried.
`LostHistoryTest` rolls back all stores under running gateways, which would now object. It keeps them out of reach until the elections are over, and loses their later questions, so it still tests a loss that no store has noticed, with the same assertions.

**Review.** A third person broke the late check twice. A fork that had had 1,000 elections passed for forced, so a group's log now notes the term of its last force (`LateWitnessTest.itDoesSoAfterAThousandElections`).
And a witness forgot all groups when its directory was replaced, so a force of group 0 alone excused what the others had lost (`ForkedDirectoryTest.aForceOfTheDirectoryDoesNotExcuseWhatAnotherGroupHasLost`). Both stories failed before.
A witness now tells a group from a lost one with its number by the era in which the directory added it (`aGroupIsNotHeldToTheCommitsOfALostOneWithItsNumber`). That changed a store's command that begins an era, its checkpoint, the directory's entry for a group, and the file `witness`.
A witness that loses power before it has saved the news holds the same bytes as if the commit had never been made. Only a write by a witness within every commit would mend that, and its volume could be rolled back too.
1,200 random runs with restarts, added groups, replaced servers, new disks, forces and a sleeping witness raised no false alarm, nor did 500 harsh seeds. One is left, by reading: a second force that loses every log before the first has raised the floor may go on in lower terms. The witnesses then stop the group, and it needs another force.

**Review.** A fourth person read those two mends, and found no way in which they stop a group whose log still has all that it has committed.

**Closed** by [three later rules](../decisions/replication/votes-and-witnesses.md), which replace what this page says of forces, timeouts and expected failures. An empty or damaged disk no longer votes, a cold start waits for half of the other stores, and a client's bookmark stops the group. `LostFilesTest.oneOldSnapshotAndOneEmptyDiskStopTheGroup`, `AwaitedWitnessTest`, `LostHistoryTest` and `RollbackTest` hold that. What remains is [a rollback without a witness](a-rollback-without-a-witness.md). The expected failures have become [tests of the cure or of that edge](../changed-tests/witnesses.md#the-expected-failures).
