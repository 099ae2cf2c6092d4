# The history through recoveries and rollbacks

**Status: current.**

## The problems

[Every recovery dropped the history](../../bugs/a-recovery-drops-the-history.md), even one that lost nothing. And [after a rollback of all volumes](../../bugs/a-consumer-skips-commits-after-a-rollback.md), a consumer with a stored position skipped new commits in silence. Eight cases showed both before anything was changed.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How the old history travels | It stays in the folders, up to the checkpoint from which the recovery replays. Replacements fetch it as usual | In the sealed files it would add up to 32 GB of copying to an outage of 20 s |
| The rest | The replay records it, with the commits that the recovery decides, straight into the output file | In memory it could be many times the log. Keeping the stores' own ends would trust files that may be ahead of a damaged log |
| Whose files, after a loss | Only those of the store with the best log | Another's may be from a fork, and terms cannot tell, as they are used again |
| What consumers see after a loss | All that survived, and then a gap that they must accept | Going on in silence would hide lost and torn commits from a consumer that was behind. A gap from the first doubtful time on would drop sound commits |
| Positions | They name the first cluster of the line | Accepting the predecessors' ids would break the promise that positions sort |
| Noticing a rollback | A position names the last commit before it, of any share. A commit's own does so anyway, and a batch's had 127 constant bits to spare | Eras are known by index and not by time, so they would change the files and lengthen positions. Times of day give false alarms when clocks differ. Letting cluster time leap at each start would prevent the skip, but not tell of the lost commits |

None of the alternatives was built.

With a consumer added to every simulated disaster, 5 of 300 failed at first. A group had just been added and had logged nothing, so its history began after the leap, which looked like a gap of a year.
Another showed that loading the files deleted the sound copy of a damaged stretch, as the damaged file still claimed it. The earlier of two files that overlap is now read first.

## Numbers

Three real servers and [a client](../store/history/Rate.java) shared four busy cores, in one run. It patched 1,600 objects of 1 KB, 100 in a commit. Once warm it made 79,000 to 83,000 patches a second, and the feed had all 981,000.
All servers were then killed, and one disk deleted. The whole history of 1 GB lay in a log of 21 MB, and so went into the recovered file. `build` took 4 s and each `install` about 5 s, and the consumer got all 9,810 commits from its old position.

## What it costs

- A store sends the gateway the position of each record within a page, about 25 bytes, also of those that the pattern leaves out. It reads nothing more from its disk.
- An installation copies at most one segment for each group. The recovered file grows by the history of the replayed logs.
- The older history is lost, with the usual error, if no sealed folder that has it is installed into.
- A log that begins before the best one [is replayed too](../../bugs/a-recovery-replays-only-the-best-log.md), so `build` often loads a group's state twice or more, though one at a time. That was not timed on large data. A group that may have lost commits gets only what its best store has.
- These positions cannot be checked: a time given to `seekAfter`, a consumer's first, an error's `oldestPosition`, and a batch's from an earlier release.
- With several groups, the check can miss a loss in one if another has kept a later commit from before the position. That takes volumes that were rolled back to different moments.

## A consumer that is itself lost

Group 1 keeps the consumers. If a recovery loses the entry that created one, its next open makes it anew, after the gap. So it misses the surviving commits that it had not read, and gets no error. The cluster cannot tell that open from the first one of a new program. It could only give every new consumer the gap's error for as long as the history lasts. At first we chose not to, but [now it does](../../bugs/a-lost-consumer-starts-anew.md).

## A new consumer beside a store that is cut off

Seed 51005863 opened a new consumer at a gateway that heard only its own store, which had a hole. That store's word was taken as final, so the consumer silently began after the hole. A new consumer now needs an answer from a majority of each group's holders, and is otherwise refused as unavailable.
