# `resolve` says unknown while the directory is down

Reports: none. Harm: broken promise. State: partly fixed.

**Found by** the tester who checked the promises.

**How it showed.** With no majority in group 0, `resolve` of a confirmed commit on a healthy share said unknown, though a lost group should take only its own shares with it.

**Cause.** A gateway asked no group before the directory had fenced the id. That fence tells how many groups there are, which matters only if none has the commit.

**Fix.** While the directory keeps an id waiting, the gateway asks the groups that it knows of whether they have the commit. That fences nothing, and only a commit is an answer. A leader gives it after a batch of its log, as it does for a fence.
A commit in a healthy group was already found while another data group was down.

**What is left.** An id that no reachable group has committed stays unknown while any group is down. If that is a data group, unknown is the truth: an id does not say which shares its work used, so it may have committed there.
If it is the directory, the gateway cannot rule out a group that has been added without its knowledge, and *nothing written* could be a wrong answer.
That part has a fix left to try. A new group could enter itself in group 1's log before it serves, and group 1's fence could then tell the number of groups. The refusals of a cluster that is being restored also rest on the directory's fence, and would have to move too.

**Cost.** A new message between servers, `FindCommit`. Each gateway thread asks about 128 ids a tick at most, and only once the directory has been slow.

**Test.** `IdsBesideALostGroupTest.aCommitInAHealthyGroupResolves`, which failed before the fix with the directory down. `anUnusedIdResolvesWhileOnlyTheDirectoryIsDown` is expected to fail.

**For users.** While any group is down, even the directory, `resolve` says unknown for an id that has not committed in a group that is up.

**Review.** A tester took the directory away five times from real clusters with one and with three replicas, under load and moves, and mostly paused another store as well. Another process resolved the newest ids meanwhile. It got 388 answers of *committed* during the outages, and otherwise only *unknown*, and the checker found none at odds with the outcomes, later answers or the data. Adoptions, forces and restores were not run.
