# A commit under another process's id is refused while any group is down

Reports: none. Harm: broken promise. State: open.

**Found by** the tester who checked the promises.

**How it showed.** A worker was handed an id, and used only healthy shares. While another group had no majority, its call was refused as unavailable, though a lost group should take only its own shares with it. Nothing was written.

**Cause.** Of all the transactions under one id, at most one may write, so the worker must first [adopt](../adopting-ids.md) it in every group.

**Why it is not fixed.** The process that made the id may have committed under it in the lost group, and such a commit tells no other group. The worker and all that it can reach then hold the same bytes as if the id were unused.
To commit in the one case is to commit in the other, and the work would be done twice. So nothing that the adopter alone does can help.

**What is left to try.** Every use of an id that may be handed on, the maker's too, could first claim it somewhere else. A home group for each id only moves the fault, as the maker's own commits then fail while that group is down.
A claim on a majority of all stores would outlast the loss of a group in a large cluster. It needs a replicated record of its own, which survives lost disks and changes of members, and one more round for every such commit. We have not built that.

**Test.** `IdsBesideALostGroupTest.anotherProcessCommitsUnderTheId` is expected to fail.

**For users.** While any group is down, a transaction under an id that another connection has made is refused, even if all its shares are healthy.
