# One dead store stops a new group for ever

Reports: K6, H7. Harm: hang. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at, and by the reviewer of the host.

**How it showed.** A store lost power just before `grow`, or had a failed disk. The new group never started, so no id resolved, new shares could not be opened, and the store could not be replaced.

**Cause.** An empty disk looks like a lost one, so a new group needed all its founders. `grow` also asked only whether the stores were heard.

**Fix.** The directory notes which founders of an added group have never started it, and each has that changed, at most once, before it starts its replica. A run for which the directory agreed cannot have forgotten a vote.
If it has no leader after 2 s it votes like any follower, until a log admits another run of its server. The group then starts with a majority, and the planner can replace the dead founder.
`grow` is also refused while a store's disk has failed or hangs.

A second founder that restarts before the first election makes the group wait for the third, as any group of three does that has one server down and one restarted. So does one that gets no answer from the directory for 5 s, although the directory has agreed.

**Cost.** An added group starts a few milliseconds later, and only while the directory has a leader. Each group's entry in the directory has one more list, and there is one more command.

**Test.** `NewGroupTest`. Its first three stories are the first reproductions, made to demand that the order is accepted, and failed before the fix. The fourth holds that a founder with a new disk does not count.
`AilingDiskTest.groupsAreNotAddedWhileAStoresDiskHasFailed` is H7.

**Review.** A second person found that the fix could lose confirmed commits. A founder voted in the election that needs all three, beside the stand-in of a frozen founder, and got no entries. After its 2 s it counted as a first run, and started the group again with the frozen run.
A replica that has seen a term now never counts as a first run (`TwinTest.aFounderThatHasHelpedToElectALeaderDoesNotStartTheGroupAgainWithAReplacedRun`, which lost five commits). So a group also waits for a founder that dies during the first election.
A directory that is forced may have lost the news that a founder has started, and would have agreed a second time. A force now ends all first starts (`OrdersTest.aForcedDirectoryCannotSayThatAFounderHasNeverStarted`, which failed).
