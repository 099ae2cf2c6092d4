# Tests that changed with splits and the limits of several groups

**Second reading, in [the eighth check](../runs/0.4.0/checking-the-promises-8.md).** The first gives up a demand that never held, so row 27 keeps that limit with several groups. The second is stricter.

| Test | Change |
|---|---|
| `IdsBesideALostGroupTest.anotherProcessCommitsUnderTheId` | It was expected to fail, and demanded what [no design can give](../bugs/adoption-needs-every-group.md). `anotherProcessIsRefusedWhileADataGroupIsDownAndWritesNothing` demands the refusal, and `withOneDataGroupIdsNeedNoOtherGroup` the commit where it is possible |
| `LargeSharesTest.manySmallSharesAreSpreadByTheHeapsOfUnequalStores` | It is no longer expected to fail. Its body is the same |
