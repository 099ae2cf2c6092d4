# Updates and appends that read nothing abort each other across groups

Reports: none. Harm: broken promise. State: open.

**Found by** the tester of stress.

**How it showed.** Hundreds of writers each updated one object and appended to one queue in another group. A fifth of their calls were aborted as `CONFLICT`. With both shares in one group, all committed.

**Cause.** An update, an append or a change of a list has an exclusive claim, since their order shows. A group that does not vote last holds that claim until the decision. With a contended key in each of two groups, one of them is always held, so the writers pass one at a time, and those that reach their deadline are aborted.

**Why it is open.** Nothing was tried. Several prepared writers of one key would have to be applied in the order of their commit times, which are not known when they are prepared. That changes what a group votes on, how it applies decisions, the values that updates return, the checks of sizes and unique values, and the doubts that clients show. It needs a new model of the protocol first. Calling these aborts an overload would only rename them.

**Test.** `CommutingAcrossSharesTest.appendsToAQueueInEachOfTwoGroupsNeverLose` is expected to fail.

**For users.** Transactions that update or append to the same keys in two groups pass one at a time, and are aborted as `CONFLICT` if their deadline comes first.
