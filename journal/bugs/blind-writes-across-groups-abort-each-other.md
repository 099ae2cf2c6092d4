# Updates and appends that read nothing abort each other across groups

Reports: none. Harm: broken promise. State: partly fixed.

**Found by** the tester of stress.

**How it showed.** Hundreds of writers each updated one object and appended to one queue in another group. A fifth of their calls were aborted as `CONFLICT`. With both shares in one group, all committed.

**Cause.** An update, an append or a change of a list had an exclusive claim, since their order shows. A group that does not vote last holds that claim until the decision. With a contended key in each of two groups, one of them is always held, so the writers pass one at a time, and those that reach their deadline are aborted.

**Fix.** Appends share their marks and turns, as a counter's adds do. An append's key is made of its commit's time, so the order in which decisions are applied does not show. They were [made exclusive](../decisions/store/commit-protocol.md) because a later call could get an earlier time, which time rounds have since ruled out. No reader sees a gap, as a share closes only below its prepared writers, and a doubt covers the queue from its time on.
The last vote now goes to a group with a computed update, a change of a list or [an append beside an overwrite](an-update-of-an-own-record-makes-blind-writers-abort.md), then to one with an update that only sets fields, and then to one with appends.

With that alone the tester's script still had 365 aborts in 21,000 calls, on a busy machine. A group that waits too long for the other's vote prepares the update, and those that met its mark then took their turns one at a time. So the first turn of a call that only updates is now one that others can share, in both clients.

On a saturated machine votes are always late, so the last voter stopped waiting after 0.2 s each time, and kept leaving marks. It now waits for up to 2 s while the other groups go on voting on other attempts. With 600 writers on four busy cores, 5 of 2,597 commits needed a second attempt, against 559 of 2,244.

**Cost.** If a busy group fails, a last voter prepares its part up to 0.3 s later than before. An append no longer waits for one that is in doubt. It commits, and can be read once the doubt has gone. A commit across groups that sets fields takes its votes in two steps, as one with a computed update did. No format has changed.

**What is left.** On a saturated machine that same run still had 166 aborts, against 290, beside 429 refusals for stale views. With 400 writers it had none. The likely cause is that a stall of over half a second still leaves a mark, and that hundreds of losers then cannot all get their turns in time.

The gateway picks the last voter by the kinds of writes, and does not know which keys are contended. So one contended object is enough if another group has an update that takes the last vote, as in 0.4.0. In the simulation, 30 writers of that kind make about 130 commits a second.

[A patch](blind-writes-across-groups-abort-each-other.patch) raises that to about 3,000, with one attempt each. A lane remembers the keys at which it was blocked four times, and gives the last vote to the one group that has such a key. That alone cured computed updates and lists. Updates that set fields stayed in their convoy, because their guards claimed to read the key, so both clients claim those like the update.
It passed 300 new seeds and three classes of stories. It is not in the product, since it has not met the gateway's and the clients' own tests, the linters or real processes. A key is forgotten after 300 ticks, and a few calls then lose again.

Contended updates or lists in each of two groups also remain. That has not been tried. Their effects depend on their order, which is not known when they are prepared, and a vote already carries an update's result and the checks of its size and unique values. To share those marks needs a new model of the protocol.

**Test.** `CommutingAcrossSharesTest.appendsNeverLoseBesideABlindWriteInAnotherGroup`, `updatesThatHaveMetAMarkGoOnTogether` and `updatesNeverLoseBesideAGroupThatIsAlwaysLate` failed before their fixes. `updatesOfAnObjectInEachOfTwoGroupsNeverLose` is expected to fail.

**For users.** Transactions that update a common object or list, and also update something in another group or use an overloaded one, can pass one at a time, and are aborted as `CONFLICT` if their deadline comes first.
