# A recovery that loses commits names only some of the torn ones

Reports: two trials on real processes. Harm: broken promise. State: partly fixed.

**Found by** the tester of the protocols, and again by the check of the promises.

**How it showed.** After one group had lost the end of its log, the report named 49 of 208 torn commits in one trial, and 28 of 38 in another. It said that there may be more. Before delivered outcomes were forgotten, it had named all, but for those of shares that had moved since. Every share that lacked a commit was named and closed. But of the ten unnamed commits in the second trial, four had their other half in shares that stayed open and unnamed.

**Cause.** The report finds torn commits in the ledgers of the groups that kept their part. A ledger now [forgets a commit](../decisions/store/one-log-outcomes.md) once its caller and its partners have it, and a partner can lose it after that.

**Fix.** Two changes, of which only the second keeps a container out of two slots.

1. A recovery forgets no commit across groups while it replays a log. So it names the torn ones back to the partner's last checkpoint.
2. It closes every share that has been written since the earliest time from which a group may lack commits, unless the share never moved and its group never had a partner. This needs no outcomes, so it covers forgotten commits and moved shares. On a busy cluster it closes nearly all shares. Closing only those of the named commits would be kinder, and wrong whenever one is not named.

**Second fix.** Every torn commit is later than the time up to which all groups are complete, and its surviving parts are in the history. The report now ends with the `hawser history` command that lists those commits, with their ids and changes. That needs no outcome and no share's place. On real processes it listed just the two torn commits of a rolled-back folder. On a busy cluster most of what it lists is whole.

**What is left.** The report itself does not name them, so the operator sees them only after accepting the loss, though before any share is reopened. A cluster that has only ever had one data group tears nothing, since each commit is one record of one log.

**Why no complete fix exists.** A volume can be rolled back by any length of time, and a group that loses all its disks tears every commit that it ever shared. To name each, the other groups would have to keep the id of every commit across groups for ever, which no bounded disk can. So any design names them only as far back as it retains them.

That point could be moved from the last checkpoint to the end of the history. We designed that, and did not build it. Blocks would list each commit's groups, and `recover seal` would copy those lists. A server cannot know at that time whether anything is lost, so every seal would read up to 32 GB and write up to several more, during an outage. The report of a lost group would have many millions of lines, and so need a limit again. It would still miss the commits from before the upgrade, and those of a cluster without history.

**Test.** `RecoverTest.aTornCommitThatItsPartnerHasForgottenIsNamedAndBothItsSharesAreClosed`. The simulation's `LossCheck` demands that no part of any torn commit is served. It allows an unnamed one only if the report says that some are forgotten, which it now does only for a checkpoint that rests on a lost word, or a group that went on after its loss.

`RecoverTest.aTornCommitThatWasForgottenBeforeACheckpointIsNamed` is expected to fail.

**For users.** A recovery with a loss closes every share that a torn commit may touch, but its report names only some of those commits.

**Review** of the argument, by a reader who did not write it. It holds only for commits that are older than the history. The expected failure's commit is not, so that case has a fix, which was left for its cost. No wrong answer follows, as the shares stay closed and the report admits the gap.

A later reading looked for a fix within `recover` alone, and found none. The history has the surviving part's id and time, but not the commit's other groups, so nothing tells a torn commit from a whole one. Running stores would have to write that into their blocks.
