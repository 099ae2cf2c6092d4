# A restore puts all large shares into one group

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** Six stores held twelve large shares and 1,000 small ones, and were each 36% full. Their backup did not fit into six such stores: all twelve came into one group, and the restore ended with `CLUSTER_FULL`.

**Cause.** The restore created the shares in the order of their names. The cluster keeps neighbours together, and evens out only the number of shares in each group.

**Fix.** It first creates the shares of 4 KB and more, in classes that differ by a factor of two, the largest first. Each class is then spread about evenly.

**Cost.** Those shares are opened twice, and a restore that is run again downloads the filled ones twice. Neighbours of very different sizes are less often in one group.

**Test.** `BackupTest.aRestoreSpreadsTheLargeSharesOverTheGroups`, which failed before.

**Review.** A tester reran the first case on real servers, and it restored to 36% everywhere. A restore of 1,164 shares of four sizes was killed four times before it had filled any, and then run twice at once while a server was killed. A new backup equalled the old one. **A part of the bug was left:** a few large shares of unequal size. Shares of 43, 21.5 and 21.5 MB, which filled six stores to 37% each, came into groups that have two stores in common, and the restore ended with `CLUSTER_FULL`, twice of twice. A `move` then waits, as a heap is full.

**Second fix.** Before it fills anything, the restore now plans the shares that have 1 MB and a hundredth of the backup. The largest goes first, each to the group whose fullest server then has the most room (`LargeShares`). It moves them there while they are empty, and only if that relieves the fullest server. A run that finds data in the cluster moves nothing. `CLUSTER_FULL` now comes with the advice to make room. The test is `BackupTest.aRestorePlacesTheLargestSharesByTheBytesOfEachServerEvenIfItIsInterrupted`.

The tester's case now restores to 37% everywhere. This costs at most a hundred moves of empty shares. It evens out servers and not groups, so the large shares may come into few groups (four of twelve in one run), until the balancer moves them for their load. The plan is greedy, and a backup does not record the old places, so a cluster that was nearly full may still need more memory for its restore.

**Review.** A tester restored one backup twelve times into a secured cluster of five stores with unequal heaps, all real processes. It had 19 shares, with references between them, queues, counters, odd names and a share that had been deleted and made again, and an undisturbed restore moved 14 of them. One run had no fault, and in one two restores ran at once. In the other ten the fault came when the first move was seen: a kill of the source's leader, the target's leader (also with two restores, and with its disk emptied), the directory's leader, the gateway, all servers, or two stores for 35 s; a kill of the command, and of two reruns; and a pause of the command until another run had finished, after which it was refused. Three of the server faults took reruns. Each time the servers ended equally full as without a fault, a new backup equalled the old one, and references, queues and counters read as in the old cluster. A thirteenth run, the first with two stores down, was cut off by the script's time limit after two failed tries, and was not judged. **The greedy remainder is real, and takes no careful packing.** Shares of 19, 28, 19, 28 and 19 MB, never moved, filled two stores to 46% each, and their restore into the same servers ended with `CLUSTER_FULL`, twice of twice. With other names they fitted. With more `memory`, as the message advises, a rerun finished with equal data. Only read: a run that is paused between its check and its order can still move one share of the open cluster.

**Third fix.** After the greedy pass, a million steps of simulated annealing try moves and swaps (`Packing`). The plan no longer depends on where the large shares are, so two runs work towards the same places. The tester's case now restores to 46% on both stores.

In 1,000 random cases of up to nine shares and six stores, with shared servers and unequal heaps, the fullest server was never more than 0.2% fuller than by brute force. In 100 cases of up to 90 shares and 30 stores that were built to fit exactly, it was at most 1.1% fuller. That is measured and not proven. The search takes about 0.1 s with six stores, and a share may now be moved where it would have done as well to stay.

The tests are in `LargeSharesTest`, of which three fail without the search, and `BackupTest.aRestoreThatDoesNotFitSaysWhatToDoAndCanBeRunAgain`, whose refusal is a stand-in.

**Fourth fix.** Shares below 1 MB or a hundredth of the backup were spread by their number, whatever the heaps were. Runs of them are now planned like large shares, if that relieves the fullest server by a tenth, or by 2% where it would be nearly full. `LargeSharesTest.manySmallSharesAreSpreadByTheHeapsOfUnequalStores` failed before. Each share that moves takes an order of its own.

**Fifth fix.** Where a server would be nearly full, shares move for any gain, and no longer only for 2%. The test is `LargeSharesTest.nearlyFullStoresAreEvenedOutForAnyGain`.

**Sixth fix.** A cluster within about a hundredth of its limit could still fail to fit, as the search is not exact. Recording the old places would have helped only new backups, and only with the same replicas. So a restore may now fill a heap to 53% and not 50%, which is five times the worst gap that was measured. Nothing else runs then, and indexes may already take a heap to 60%. The cost is that such a cluster opens full, and takes no growth until there is room.

The tests are `FullRestoreTest`, which failed before, and `LargeSharesTest.sharesThatFilledThirtyStoresExactlyFitIntoThemAgain`.

**Review.** A tester of the third fix read it, and restored seven shares of 14 to 28 MB and 30 small ones into three real stores with unequal heaps and one replica. One run had no fault, in one two restores ran at once (the second was refused when the first had finished), and in one the largest store was down for the first 8 s. Each left all three stores 29% full, and a new backup equalled the old one. Kills during the moves were not tried again.
