# The pace of copies

| Test | Change |
|---|---|
| `RecoveryUnderLoadTest.aBusyGroupGivesOutCopiesAtAPaceAndAQuietOneAtOnce`, now `aCrowdedLeaderGivesOutCopiesAtAPaceWhileItIsBusyAndOtherwiseAtOnce` | **It follows [a new rule](../decisions/gateway/fast-copies.md).** It demanded 32 MB a second of any busy leader, and that rate was the cause of a hang. It now demands the same times of a crowded leader. Any other busy replica may be faster, but may have only 1 MB on its way, which `CopiesTest` demands from above and below. No test has commits beside many copies on a narrow link |

A second reader, who wrote none of this, finds it as strict for a crowded leader, and looser for other replicas by intent. That reader had twelve gateways copy 4 MB beside one writer, in the simulation, with each store's link at 12.5, 50 and 125 MB a second. The writer's longest wait was 75, 15 and 8 ms, and with the old pace 67, 77 and 178.

`DearToMoveTest.aLongQueueOfSharesIsCopiedSeveralAtATime` demanded eight pulls of a hub that had been answered nothing, which was [a bug](../bugs/many-hubs-never-end-their-copies.md). It now demands eight if chunks come quickly, and two if they do not. Nobody but its author has read that change.
