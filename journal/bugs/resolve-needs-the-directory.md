# `resolve` says unknown while the directory is down

Reports: K31. Harm: broken promise. State: partly fixed.

**Found by** the tester who checked the promises.

**How it showed.** With no majority in group 0, `resolve` of a confirmed commit on a healthy share said unknown, though a lost group should take only its own shares with it.

**Cause.** A gateway asked no group before the directory had fenced the id. That fence tells how many groups there are, which matters only if none has the commit.

**Fix.** While the directory keeps an id waiting, the gateway asks the groups that it knows of whether they have the commit. That fences nothing, and only a commit is an answer. A leader gives it after a batch of its log, as it does for a fence.
A commit in a healthy group was already found while another data group was down.

Group 1's fence now also stands in for the directory's. Before the directory adds groups, it has group 1 log how many there may be, and takes over the fences that group 1 has by then. Each answer to a fence names that number, and a gateway that knows of so many groups goes on without the directory.
A fence that comes first in group 1's log thus binds the new groups, and one that comes later makes the gateway ask them. The gateway's copy must also show that no restore can begin any more, which it does from the first share on.

**What cannot be fixed.** While a data group is down, an id that no other group has committed stays unknown. An id does not say which shares its work uses. The group may be merely cut off, with a gateway and the id's maker, who must then be able to commit there.
No message passes, so the resolver's side is the same whether or not that happens, and either final answer is wrong in one of the two runs.
A new cluster puts the directory and group 1 on the same stores, so losing those is this case until the replicas have moved apart. This part is among the [known limits](../../docs/limits.md#limits-of-the-design).

**After a failed growth or a force.** Group 1's number stayed too high for good if the growth then failed. It was also useless if an earlier release had forced group 1, or had grown after a force of the directory. `resolve`, `find` and the history then needed the directory.
From version 10, a leader of group 1 whose number has been above the directory's for some seconds has the directory count its groups. The directory first begins a new era, which voids every answer that group 1 has given. The leader logs the count, unless it has been told of another growth since it asked. A gateway whose copy is of format 5 takes no such number, as a force may have lost a group that it counts.

**What is left.** While a growth is under way, and until that count, the directory is still needed. It may be merely cut off, and have added the group, where the id may have committed. The gateway gets the same messages if it has not.
It is also needed in a cluster that has never had a share, where a restore may have begun. We have not changed that, since no work can have been done there.

**Cost.** Groups can be added only while group 1 has a leader, and that takes one repeat longer. A `resolve` without the directory begins after 0.2 s, and shuts the id as any other does.
`FindCommit` between servers is new, `AskFenced` and `Fenced` have one more number, as has a group's checkpoint, and the logs of groups and of the directory each have a new command. Each gateway thread asks about 128 ids a tick at most, and only once the directory has been slow.
`CountGroups`, `GroupsCounted` and `SettleGroups` are new in version 10. Each count takes one of the 1,024 eras that the directory remembers.

**Test.** In `IdsBesideALostGroupTest`, `aCommitInAHealthyGroupResolves` and `anUnusedIdResolvesWhileOnlyTheDirectoryIsDown` failed before their fixes. `andStaysShutInAGroupThatIsAddedLater` fails if the directory does not ask group 1.
`ResolveTest` and `ApplierTest` have the cases in which group 1 must not stand in. `andIfAGrowthHasFailedBefore` and `andStaysShutIfThatGrowthIsRepeated` failed before the count was built. For a past force, only `ApplierTest` has it. `andIfTheDirectoryWasLostWhileItAddedOne` is expected to fail.
On six real stores, two of the directory's three were killed. Ten unused ids resolved, ten were adopted, twenty races of maker and adopter each had one commit, and the first twenty stayed shut in a group that was added later.

**For users.** While the directory is down, `resolve` of an id that has not committed says unknown, and `find` on a plain index fails, if it was lost while a group was being added.

**Review** of the search for commits. A tester took the directory away five times from real clusters with one and with three replicas, under load and moves, and mostly paused another store as well. Another process resolved the newest ids meanwhile. It got 388 answers of *committed* during the outages, and otherwise only *unknown*, and the checker found none at odds with the outcomes, later answers or the data. Adoptions, forces and restores were not run.

**Review** of group 1's fence. A tester read it, and ran it on real processes with one and with three replicas, after drains had parted the directory from group 1. No answer was false, and no id wrote twice.

- With the directory killed or frozen, 75 unused ids resolved as *nothing written*, and stayed shut in a group that was added afterwards. The answer was *unknown* once group 1 had been forced, or a forced directory had grown.
- Five times a cut fell just after group 1 had heard of a growth, and ids then committed in the new group. The side that did not know that group said *unknown*, also after group 1 had been emptied and forced, or given an old disk. A build that ignores group 1's number said *nothing written* there, and the checker caught it.
- In a restored cluster without its directory, the old cluster's ids were *expired*, and 1,400 new ones resolved in 3.2 s. A gateway that was restarted or emptied meanwhile answered as well.
- Two storms under load took the directory away, five times just after an order to grow. The checker found nothing in 13,084 commits and 1,259 races with one id.

A group's number that is given out twice was only read, as were wide fences and the number's place in a checkpoint. `hawser status` still said that ids cannot be resolved while the directory is down. A tester saw on real processes that it no longer does.

**Review** of the arguments, by a second reader.

- Beside a lost data group, the argument holds for an id whose attempt may have reached that group. It need not even commit during the cut, which takes a majority of the stores: it may have committed just before.
- For an id that was never used, that is a limit of this protocol and not of every one. If each attempt first recorded its id and its groups durably on a majority of the stores, a resolver could fence the id there. Every commit would pay for a second durable write.
- The argument for a growth that is under way holds in the same way.
- A growth that has failed, a forced group 1 and a cluster without shares have no such argument. The first two have since been fixed.
- This page once said that `locate` must need the directory. That was wrong, and [it is fixed](locate-needs-the-directory.md).
