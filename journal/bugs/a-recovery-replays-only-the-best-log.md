# A recovery can leave out history that another sealed log has

Reports: a review. Harm: lost data. State: open.

**Found by** reasoning about [the recovery of the history](../history-through-recoveries.md). No story shows it yet, and 600 simulated disasters did not.

**Cause.** Only the best log is replayed. Its store may just have caught up by a checkpoint from the disk that is then lost, and not have fetched that stretch of history. If the other survivors have the stretch only in their logs, as after a power cut, no new store gets it.

**What is left to try.** For a group without doubts, also replay the other sealed logs as far as the best one's checkpoint, and record that.

**For users.** If a disk is lost while `status` says that another store is "fetching more" history, `hawser recover` can leave a gap in the change feed. Consumers get an error, and the shares lose nothing.
