# Trials of the chains, the unions, the imports and the work on speed

Three testers tried the changes after `f3721ba84` on real processes. They made twelve finds, which have [pages](../../bugs/README.md).

## What held

- **The order of writes:** 8,365 backlogs with 138,619 commits had none out of order, through 57 faults of links, 8 kills or pauses, and a rolling upgrade.
- **The servers:** 1.14 million recorded commits under about 70 rounds of faults broke no promise of safety. Another 284,000 deletes and patches matched a model, with the objects' thread starved at times. Those runs were not shown to use shortcuts or a lane's naps.
- **Imports:** sixteen, with kills of servers and of the command, lost no row and none of 756 concurrent writes.

## Leads

- In TypeScript, one member of a union lends its decimal to another member's field of that name. `Load(double amount)` is stored as a decimal if the first entry is a `Fee(BigDecimal amount)`. Java still reads it.
- Over HTTP, a `put` replaces an unknown member that has no fields, though its `delete` is refused. An `update` may set `$type`, and leaves the old member's fields.
- A share that is deleted during a rolling upgrade has its notes on keys on some replicas only. One reader refused a reordered key in one pass, and took it in the next.
- `hawser reopen` calls a pinned share partly filled after its one commit, and offers `discard`, which would leave applications half of the import. Of two runs of one file, a rejected one may unpin the other's shares.
- A cut-off gateway served a withdrawn key for about 3 s in one of seven rotations. With a hanging provider, three requests took 28 s.
- Several commits at the limit may take a confined token's data past 50%.
- In one `audit --rush`, a frozen client ended without a word, perhaps by a signal from its shell. The seed was clean afterwards.
- `ObjectEditor.peek` takes no lock. Its stress test passes without its check of the version too, and only x86 has run it.
- While a busy loop's writes wait for the helping loop, `NettyMesh.isCarrying` is false, so a chunk of a copy could pass for arrived.

Nobody tried a rollback with links in flight, the five minutes' lapse of pinned shares, or the fixes that these finds led to.
