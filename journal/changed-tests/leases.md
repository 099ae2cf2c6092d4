# Tests changed with the fixes of leases

| Test | Change | Why |
|---|---|---|
| `LeaseTest.aHolderThatIsNotHeardLosesItAndIsFenced` | The holder is paused, where its words were lost between gateway and leader. The times are the same | A holder that a gateway hears must now keep its lease |
| `LeaseTest.aHolderThatWasNeverHeardIsFoundAndAnOrdinaryEntryIsNeverTaken` | The holder is also killed, and a second process looks. The time is the same | The same |
| `RemoteShareTest.itCannotWaitForAChangeOfWhichItWouldNotHear`, and one line of `remote.test.ts` | `take` must wait and get the value, where it had to throw | They asserted [the bug](../bugs/acquire-does-not-wait-in-an-unopened-share.md) |
| The simulation's `Job` | It no longer excuses that exception | The same |
| The simulation's `LeaseAudit` | It has one more fault, a put without a lease, so seeds with leases play differently. It demands that notes and leased entries agree in number, and that no end of a lease deletes such a put | It could not see [that loss](../bugs/the-end-of-a-lease-deletes-anothers-value.md) |
