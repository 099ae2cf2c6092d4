# Cluster time stands still while a side is down

Reports: none. Harm: wrong answer. State: fixed.

The guess that is told below has since been [removed](../decisions/cluster/order-without-clocks.md). Half of the stores now commit nothing, which `HalfOfTheStoresTest` demands.

**Found by** a tester of [the fix for views in a partition](views-against-real-time.md).

**How it showed.** Six stores had sound clocks, and a group on either half. One half restarted in a split, and was then 7 s behind, so later commits got earlier times.
It took no split if that half was down for 30 s, and returned when the other had just gone down. A process that had run on was then also refused the healthy share for 22 s.

**Cause.** A store went on from the time that it had saved, and none of the servers that knew better could be reached.

**Fix.** A store also saves the time of day. If after a start it misses enough stores for a group's majority, it moves its clock on by what has passed, before it answers any round. It goes only forwards, and by 30 days at most. An ordinary restart ignores the time of day.

No promise has come to rest on it. A guess that is too high is a leap, which expires no outcome and no id, as those age by the time that a majority of the replicas measure while they run. One that is too low leaves things as they were.
Either way the order of times between two sides still rests on clocks, which is [the open part of the other bug](views-against-real-time.md). The guess is also too high if cluster time stood still in a blackout that this store slept through, and too low after a leap that it missed.

**Cost.** The slots of the `clock` file have eight more bytes. After a blackout from which the stores return one by one, cluster time now leaps by its length.

**Test.** In `ClockOfAReturningSideTest` both stories failed without the guess. Others set the time of day wrong by a day and by decades. The one in which it was set back, and the order is wrong again, is expected to fail.
The tester's two runs on real processes now have no time out of order, and the process that had run on is served.

**Review.** A tester reran both first cases on real processes, and no time was out of order. Three loads on three, six and four stores then met seven leaps of 90 s to two days, made by shifting the time of day: blackouts from which some stores returned first, and a lone start in a cut.
In 7,985 commits no outcome expired, ids from before each leap could be used, and no view or age was wrong. The limit of 30 days, and a time of day that is set back, were only read.
**The fix caused one wrong answer.** In a split, a store restarted with its time of day two hours ahead, and its half leapt. On the directory's half, a commit of five seconds ago then resolved as *expired* if the cluster had once been restored, and as *committed* after the split. In another cluster `resolve` threw, and asked whether the id was foreign.
Each happened in two of two runs. With the right time of day, or before the fix, the restored cluster said *unknown*. The gateway trusted its clock because it had heard every store at some time (`ServerCatalog.answerForUnborn`). An attempt to show this with sound clocks did not get that far.
That was mended in `8a9583ba`. In one rerun of each case, `resolve` said *unknown* in the split and *committed* after it.
