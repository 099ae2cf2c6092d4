# Cache misses in the trees

**Status: replaced.** This prefetching was deleted: see [deleting-on-the-servers](../store/deleting-on-the-servers.md). The code is in commit `1817023`. A later kind is in [store-cost](../store/store-cost.md).

## The problem

Every copy of a share was a B+ tree: in each gateway's hub, on each replica and, until [packed pages](../client/client-views.md#packed-pages) replaced it there, in each process. Few of them fit the processor's cache. In a profile of `moves` on a quiet
machine, applying changes to trees was 35% of the client's loop, and look-ups and updates were 29% of the store's threads. The hottest lines did no work: they were the first
load from a node, or from an old value. A descent has about five such loads on each level, and each needs the one before.

## Options

1. **A node's common prefix kept once.** Keys start with their collection's name, so a leaf's keys shrink from about ten cache lines to three.
2. **Descend to several keys side by side** (`Prefetch`), and then do the real work on a warm cache. A batch and a fold both know their keys beforehand.
3. **Apply shares on several threads.** Not built. It saves no CPU, which is what `peak` lacks, and the client's engine would no longer be one deterministic loop.
4. **A hash index beside the tree.** Not built: a snapshot would need its own version of it ([client-views](../client/client-views.md)).

One thread patched 8 random objects at a time in one of 400 trees of 12,500 objects, and froze the tree after each 8. The figures are its CPU time in ns for each change, with making the key,
over five rounds of a million. The variants of a row ran side by side on a busy machine (load about 70), under G1 with huge pages.

| Version of the prefetch | Before | Prefix once | Prefix once and prefetch |
|---|---|---|---|
| Nodes only | 1,787 to 2,022 | 1,725 to 2,243 | 1,453 to 1,792 |
| Values too | 2,242 to 2,300 | 1,799 to 1,978 | 1,599 to 1,737 |
| No cast inside the search loop, and a plain loop to compare suffixes | 2,128 to 2,383 | 1,775 to 2,354 | **1,076 to 1,398** |

## The choice

Both 1 and 2. The shorter keys alone, which we expected most from, gave a tenth at best. Loading a copy in key order became dearer, from about 290 to 350 ns an object,
because a split now unpacks its keys.

The first prefetch disappointed for a reason that the source does not show. `(Node) slots[i]` loads the child's header to check the cast, and so does a store into a `Node[]`. That
miss sat in the loop with the binary search, whose mispredicted branches kept the processor from running ahead, and it was 23% of the profile. The walks now stand in an `Object[]`, and
the first load from each node has a loop of its own.

**End to end it did not show.** `moves` gave 53,000 to 58,000 commits a second before and 51,000 to 52,000 after, in single runs on different hosts and with other changes between. Its
trees are small and its sections short, and there the second search costs about what the misses saved: applying was 39% of the client's loop before and 36% after. `peak`, with its large cold trees, was not compared.
