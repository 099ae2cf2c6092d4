# Tests that changed with the fixes of the commit protocol

| Test | Change | Why |
|---|---|---|
| `GatewayAffinityTest.aLostGroupMakesNoGatewayCopyItsNeighboursShares` | It takes its first count once the gateways have evened out their loads. The fault and the demand are the same | The test was wrong. Gateways begin to move processes 15 s after their start, which fell into the outage. Its failing seed gives the very same counts with no fault at all. The test still fails if gateways copy shares for a process that only asks |
| `BusyGatewayTest.theOnsetOfACrushingOverload…` | It runs two more seeds | [They failed](../bugs/a-pulse-waits-twice-in-a-late-lane.md) |
| `AccessTest.subjectsWhoseNumbersBeginAlike…` | Its scripted cluster says that the stored id is from before the upgrade | [Only such an id may have a short owner](../bugs/two-identities-share-a-short-owner.md) |
| `ApplierTest.appendsDoNotShareAMark` | It is now `appendsShareAMarkOnlyWithEachOther`, and demands that any other writer of the queue is blocked | It demanded [the bug](../bugs/blind-writes-across-groups-abort-each-other.md) |
| `Model.checkOrderOfTimes` | It judges commits that only read too | [They had earlier times](../bugs/a-read-only-commit-gets-an-earlier-time.md) |
| `ContentionTest.aBlockedAddAlsoClaimsARead` | It is now `anAddThatIsBlockedInItsTurnAlsoClaimsARead`, and demands the read of the second request and not of the first | [It demanded the bug](../bugs/one-reader-makes-adds-go-one-at-a-time.md) |
| `past.test.ts`, "any later stamp shows that a clock was behind" | The stamps 235, 195, 197 and 198 are refused for the moment 196, and no longer accepted | It demanded [the bug](../bugs/a-slow-leader-elsewhere-or-a-recovery-ends-a-moments-refusal.md), against the expected failure in Java |
| `ExactMomentsTest.aLateStampDoesNotShowThatEarlierOnesHaveAllCome` | Once reached, the moment 100 is refused, and the error must name the time that the test had demanded. The moment 200 must be accepted | That moment takes in a commit with the stamp 200, which is the same bug |
| `PastAudit` | It demands the refusal of an ambiguous moment, which it had only allowed. Any fitting stamp can make it so, and not only the last | The same |

`EncodedPartsTest` follows a renamed method. `RequestsInEveryStateTest` has four stores, and asks `status` on a connection of its own, which its tiny heap refused otherwise.

`LostZoneTest.allGroupsGoOnInOrderWithoutAnyOneZone` is split in two with the same assertions. The case of the large zone is expected to fail, as [its fix was undone](../bugs/half-of-the-stores-stop-every-group.md).
