# A full cluster cannot use the empty stores that it is given

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester's lead, which a story of the simulation confirmed.

**How it showed.** Three stores with one group were full, and `status` said to add servers. With three empty ones it stayed full. `grow` was refused with the advice to add stores, no group split, and a move to a group on the empty stores was called off.

**Cause.** Three checks asked whether any server was full, and not whether those were that would get the data.

**Fix.** `grow` judges only the stores that would get a replica. A move and a split go by the room of the target's stores, which both checked already. They still stop while a heap is so full that only deletes are taken.

**Cost.** None is known. The new group must lie wholly on stores with room, so with three replicas it takes three new stores.

**Test.** `EmptyStoresTest` failed before the fix.
