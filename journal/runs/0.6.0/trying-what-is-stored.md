# Trying what is stored

A tester read the [packed history](../../decisions/store/packed-history.md), the [parallel restart](../../decisions/store/parallel-restart.md), the [directory's changes](../../decisions/cluster/directory-changes.md) and [colocations](../../decisions/cluster/colocation.md), and tried them on real servers of one machine.

## What was found

No commit was lost, and no answer was wrong.

- [A restore could fail or overfill a group, because of colocations.](../../bugs/a-restore-misplaces-colocations.md) Reading found both.
- [Large ranges could fill a gateway's small heap.](../../bugs/large-ranges-of-a-crowd-fill-a-small-heap.md)
- [A consumer could lose its place in a long line.](../../bugs/a-consumer-loses-its-place-in-a-long-line.md)
- [Two tests had become weaker.](../../changed-tests/packed-history.md)

## What held

**The history.** Three stores with two groups took 1,670 commits over HTTP. Their objects had 0.5 to 900 KB, most of it repeated. After each step the whole feed was read, and each value, the chain of values and the presence of each confirmed commit were checked. The steps were:

1. Begin on 0.5.0, upgrade two stores, put one back, and then switch.
2. Kill all stores under load, twice.
3. Damage or cut each history file of one store.
4. Empty each disk in turn. The refilled files were smaller than the first, as the part from before the switch was now packed too.
5. Recover from two folders.

`hawser history` of both releases gave the same number of lines. Backups from before, during and after the upgrade were restored, and so was a continuous one that 0.5.0 began and 0.6.0 went on with. One entry of each was compared.

**Small heaps.** Servers of 256 MB with such objects, at 35% of data, were killed twice and one was emptied, with the feed whole. In another run the data reached 51%, writes were refused, and no server ran out of memory.

**The directory.** All stores were killed three times while shares were being created. One store then had one file of changes damaged, both copies damaged, its changes removed, and an old copy of its folder put back. Every server listed every confirmed share each time.
Colocations followed a merge and a growth while shares were being created. A unique index refused the orders that it should, and a mixed cluster refused colocations.

**All saved folders and backups** opened, and the saved folders were recovered.

## What a default heap holds

With 6 GB, the port was split while it was being loaded, at "2,401 MB of data", though about 1,600 MB are live under load. That is no miscount. The account takes the objects and the remembered outcomes one and a half times, for the log. It adds the objects once more, because the store's own gateway may be asked to copy all shares.
So 2,401 MB stand for about 960 MB of objects, and 960 MB of it are a reserve that is unused while clients go to other gateways. Under load the account was 2,870 MB. That is 48% of such a heap, and writes are refused from 50%, so the split was not early by the rule.

Dropping the reserve where there are pure gateways would bring that to 32%. But such a store could then no longer promise to serve its own shares, and `Heap`, `Room`, the splitter and the restore all count with it. It was not tried.

## What was not tried

- Full disks and failed syncs with packed files, and a recovery on a nearly full disk, ran only in the simulation.
- Colocations did not meet a split or a secured cluster on real servers, and `snapshotAt` was not called.
- No saved folder has packed history or the directory's changes yet. The release must save one.
