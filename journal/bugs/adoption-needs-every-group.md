# A commit under another process's id is refused while any group is down

Reports: K32. Harm: broken promise. State: open.

**Found by** the tester who checked the promises.

**How it showed.** A worker was handed an id, and used only healthy shares. While another group had no majority, its call was refused as unavailable, though a lost group should take only its own shares with it. Nothing was written.

**Cause.** Of all the transactions under one id, at most one may write, so the worker must first [adopt](../decisions/store/adopting-ids.md) it in every group.

**Fix.** The directory is no longer among those. [Group 1 stands in for it](resolve-needs-the-directory.md), as it does for a `resolve`, at the same cost and with the same exceptions.

**Why no fix is possible for a data group.** Take two promises as given. At most one transaction writes under an id. And a call commits if a gateway and a majority of each of its own groups run and are connected, whichever other servers are lost.
Let X and Y be disjoint sets of servers, each with a gateway and the majority of one group, and lose all messages between them. The id's maker uses it on X, and the worker uses it on Y.
To each side this is just like the loss of the other, with the id unused there. So by the second promise both commit, against the first. Choosing a side beforehand does not help, since the maker hands the id on without telling the cluster.

So any protocol must refuse one of the two, although its shares are healthy. We refuse the worker, which leaves the maker's commits free of other groups. A home group for each id, or a claim on a majority of all stores, would only choose another loser:
the maker's own commits would then fail while that group, or half of the stores, are away. The refusal is safe, as nothing is written. Like any call it spends the id, so `resolve` then says *nothing written*, and the work needs a new id.

**Test.** In `IdsBesideALostGroupTest`, `anotherProcessCommitsUnderTheIdWhileOnlyTheDirectoryIsDown` failed before the fix, and `butNotIfTheMinterHas` guards it. `anotherProcessIsRefusedWhileADataGroupIsDownAndWritesNothing` demands the refusal. With one data group nothing is left of this, which `withOneDataGroupIdsNeedNoOtherGroup` shows. With several it is among the [known limits](../../docs/limits.md#limits-of-the-design).

**Review.** A tester read the change, and ran it in [the same runs as `resolve`](resolve-needs-the-directory.md). With only the directory down, all 75 adoptions of unused ids committed, and neither the maker nor a third process could use those ids in a group that was added afterwards.
Ids that had committed were refused, also where that was in a new group which the gateway had not heard of, or in a cluster that a restore had replaced. No race of a maker, adopters and a `resolve` had two commits. Secured clusters and the TypeScript client were not run.

**Review** of the argument. A second reviewer checked it, and it holds. It needs only that an id names no group, and that its maker may use it in any group without asking the others. An id that named its shares when it was made would escape it, but that is another interface.
`anotherProcessCommitsUnderTheIdWhileAnotherDataGroupIsDown` states the promise, and is expected to fail.

**For users.** While one of several data groups is down, a transaction under an id that another connection made is refused, even in healthy shares.
