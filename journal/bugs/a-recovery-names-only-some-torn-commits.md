# A recovery that loses commits names only some of the torn ones

Reports: two trials on real processes. Harm: broken promise. State: open.

**Found by** the tester of the protocols, and again by the check of the promises.

**How it showed.** After one group had lost the end of its log, the report named 49 of 208 torn commits in one trial, and 28 of 38 in another. It said that there may be more. Before delivered outcomes were forgotten, it had named all, but for those of shares that had moved since. Every share that lacked a commit was named and closed. But of the ten unnamed commits in the second trial, four had their other half in shares that stayed open and unnamed.

**Cause.** The report finds torn commits in the ledgers of the groups that kept their part. A ledger now [forgets a commit](../one-log/outcomes.md) once its caller and its partners have it, and a partner can lose it after that.

**What is left to try.** Read the commits across groups from the sealed logs as well, which hold them back to the last checkpoint. Entries that are kept on disk as a history would reach further. Until then, close all shares of a group that has forgotten commits on the word of a log that is now shorter.

**Test.** None is expected to fail yet. The simulation demands that every torn commit lies within the shares that are named, and has not met this case. `recovery-with-loss` with seed 7012 of [the promise check](../checking-the-promises-6.md) did.

**For users.** When `hawser recover` has to accept a loss in a cluster with several groups, it closes every share that may lack a commit, but may list only some of the commits that were torn. Their other halves can be in shares that stay open, so check the closed shares against all others before you reopen them.
