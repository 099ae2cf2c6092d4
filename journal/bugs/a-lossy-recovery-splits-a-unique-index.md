# After a recovery that loses a move, a unique index lets duplicates in

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A share was moved, and a unique index created, while one store was down. The cluster was then recovered from that store and a gateway. The index was listed, and `status` said that all was well. But duplicates committed in both shares, and lookups failed for good.

**Cause.** The directory came from the gateway, and had the index. The share went on in its former group, which had its only copy. Only the directory's refusals had kept an index's shares together, and nothing checked that they were. So the index's group judged values by the shares that it had, and the other group judged none. The report's guess, that the build never ended, was wrong: it was the other group that refused the lookups.

**Fix.** An index with a share outside its group does not count as whole, and every group enforces it. So commits that set one of its values wait, and all others go on. The directory's leader moves the share back, and `status` names it until then. That also mends a cluster that an earlier release has recovered.

Two siblings were found by reading. A log could lose that an index was in force, which let duplicates in until it had been built again. The recovery now writes that into each group's first state. And a recovery that had lost a merge began it again, though a later unique index was outside group 1. It now leaves the groups apart. The second has no test of its own.

**What we did not do.** The recovery could put the objects straight into the index's group. But that group's history would lack their arrival, and its heaps might lack the room.

**Cost.** Those commits and lookups wait for the move, which waits while the cluster is full. After a recovery, a unique index is built even in a full cluster, and even if it had never answered.

**Test.** `RecoveredIndexTest`, in which a duplicate committed before the fix.
