# A group of three stops if one server is down and a second restarts

Reports: none. Harm: broken promise. State: open.

**Found by** the tester who checked the promises.

**How it showed.** One of three servers was down, and a second restarted with its disk intact. A majority was running, and every call was refused until the first was back. Nothing was lost.

**Cause.** A replica that starts [does not vote](../../docs/replication.md#replicas-that-come-back) until a majority of the others has admitted it, or all voters agree.

**Why it is not fixed.** Let A run on, B restart and C be down. In one history, B and C confirm a commit that A has not heard of, C goes down, and B's volume is rolled back to just before that commit. In another there is no such commit, and B merely loses power.
A and B hold the same bytes in both, and get the same messages. If they serve in the second, they serve in the first, without a confirmed commit. So after a crash, no rule can keep both this promise and the stronger one that an old disk loses nothing.
[Witnesses](../../docs/disk-format.md#witnesses) do not close the gap, as A may have been cut off from the commit and from the news of it alike.

**What is left to try.** Two narrower cases look more hopeful. If A was the leader, it has all commits, unless B has since elected C and forgotten it.
A server that is stopped on purpose could leave the end of its log and its vote with A, but A must then rule out that it has run once more in between, with C alone. We have found no safe rule for either.

**Test.** `RestartBesideALostServerTest.theTwoThatRunServe` is expected to fail. The story beside it shows that the group serves once the first server is back.

**For users.** If one of a group's three servers is down and a second restarts, the group stops until the first is back or an operator runs `hawser recover`; with five replicas it goes on.
