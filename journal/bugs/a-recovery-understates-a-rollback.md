# A recovery understates the loss of volumes that were rolled back

Reports: a trial on real processes. Harm: wrong answer. State: fixed.

**Found by** putting all three volumes back under a running client, and reading the report of the recovery that `status` then asked for.

**How it showed.** The report said that each group has all its commits up to a time which it had logged only after the rollback. Torn commits were looked for only after that time.
A group that the client had not seen was not named at all, though it lay on the same volumes, so its shares served at once without their commits.

**Cause.** A group that is stopped by a witness has led for a while, so its log lacks its middle and not its end. Its folders said only that it is incomplete, like a damaged one.
If only its leader had saved even that, the other two made a sound majority, and the report said that nothing is lost.

**Fix.** The stop leaves a note of its own, `group-G.forked`. One such note makes the group's loss certain, and its folder unsound for every group. The report then gives no time, and also names the shares that have left the group. Nor does it if a sealed witness has seen more in an era that is not the log's last.
To give no time for any incomplete replica needed no note, but would have cost it for every damaged or copied folder.

**What remained.** The other groups on those volumes [served on](other-groups-serve-on-after-a-rollback.md).

**Test.** `RecoverTest.groupsThatHaveGoneOnFromOldVolumesAreAllNamedWithNoTimeThatHidesTheLoss`, and the story after it.
