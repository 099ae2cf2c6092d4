# A write after a look at a lease's note was deleted with the lease

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the fixes of security and leases.

**How it showed.** A supervisor read a lease's note, by a `get` or by a failed `tryAcquire` of 0.4.0, and put a value under the holder's key in the same transaction. The holder was not fenced, and its `close` deleted that value.

**Cause.** [The first fix](the-end-of-a-lease-deletes-anothers-value.md) took an attempt that had read the note for the holder's, unless it said otherwise. That was to spare holders with clients of 0.4.0.

**Fix.** The holder proves itself, by a guard on the note's token. Every other write of the entry ends the lease.

**Cost.** At first [a holder with a client of 0.4.0 lost its lease](an-old-holder-loses-its-lease.md) when it changed its value.

**Test.** `LeaseTest.itsEndSparesAnotherWritersValue`, in the case `afterALook`, failed before the fix. `leases.test.ts` checks that TypeScript's holder proves itself.
