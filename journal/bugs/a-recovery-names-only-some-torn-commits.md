# A recovery that loses commits names only some of the torn ones

Reports: two trials on real processes. Harm: broken promise. State: open.

**Found by** the tester of the protocols, and again by the check of the promises.

**How it showed.** After one group had lost the end of its log, the report named 49 of 208 torn commits in one trial, and 28 of 38 in another. It said that there may be more. Before delivered outcomes were forgotten, it had named 242 of 242. Every affected group and share was named and closed in all trials.

**Cause.** The report finds torn commits in the ledgers of the groups that kept their part. A ledger now [forgets a commit](../one-log/outcomes.md) once its caller and its partners have it, and a partner can lose it after that.

**What is left to try.** Read the commits across groups from the sealed logs as well, which hold them back to the last checkpoint. Entries that are kept on disk as a history would reach further.

**Test.** None is expected to fail yet. The simulation demands that every torn commit lies within the shares that are named.

**For users.** When `hawser recover` has to accept a loss, it names and closes every share that may be affected, but may list only some of the commits that were torn. Check those shares as a whole before you reopen them.
