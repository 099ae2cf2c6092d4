# The pace of copies

| Test | Change |
|---|---|
| `RecoveryUnderLoadTest.aBusyGroupGivesOutCopiesAtAPaceAndAQuietOneAtOnce`, now `aCrowdedLeaderGivesOutCopiesAtAPaceWhileItIsBusyAndOtherwiseAtOnce` | **It follows [a new rule](../decisions/gateway/fast-copies.md).** It demanded 32 MB a second of any busy leader, and that rate was the cause of a hang. It now demands the same times of a crowded leader. Any other busy replica may be faster, but may have only 1 MB on its way, which `CopiesTest` demands from above and below. No test has commits beside many copies on a narrow link |
