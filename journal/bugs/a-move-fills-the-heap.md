# A share's move fills the heaps, and waits for ever

Reports: K7 S4. Harm: hang. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at, and by the reviewer of the store.

**How it showed.** The partial copy took the heaps to their limit. The move waited for room, and the whole cluster refused new data until an operator called it off.

**Cause.** The target took no piece while the cluster was full, and kept those that it had.

**Fix.** A target that holds a partial copy when the cluster is full asks the source to call the move off, and then frees the copy. `hawser move` fails if the share has not arrived. The balancer rests for an hour after one of its moves was called off, unless a new share becomes hot.

**Cost.** A new message between groups. New data is still refused for the moment between the full heap and the freeing. A move is also called off if other data fills the heap of one of the target's stores.

**Test.** `MoveThatFillsTheHeapTest`, the first reproduction, which failed before the fix. The balancer's rest and the command's failure have no test.

**Review.** A second person lost the request to call the move off for 15 s, also with the source's or the target's leader killed meanwhile, and once ordered the move again. Each time the move ended and the cluster took new data. The balancer's rest and the command's failure are still untested.
