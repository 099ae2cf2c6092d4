# A full cluster stays full if it gets fewer new stores than it has replicas

Reports: none. Harm: broken promise. State: open.

**For users.** A cluster whose stores are all full stays full if it gets fewer new stores than it has replicas, so add that many, or raise `memory`.

**Found by** a lead from [an earlier fix](a-full-cluster-cannot-use-empty-stores.md), which a story of the simulation confirmed.

**How it shows.** Three full stores with one group get two empty ones, as `status` says to add servers. They stay full. Nothing is lost.

**Cause.** This was reasoned, and not traced. Any new group has a replica on one of the full stores. A share is copied before it leaves its old group, so that store would hold it twice for a while, and has no room for that.

**Fix.** None was tried. Splits would have to go on in steps that fit the margin of a full store, with new groups placed so that each old store is left out of one.

**Test.** `EmptyStoresTest.twoMakeRoomToo` is expected to fail.
