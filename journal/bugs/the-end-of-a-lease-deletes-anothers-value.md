# The end of a lease deletes another writer's value

Reports: K16. Harm: lost data. State: fixed.

**Found by** a review of the documents, which warned of it.

**How it showed.** Somebody put a value under a leased key, and the commit was confirmed. When the lease ended, the value was deleted.

**Cause.** The removal was guarded only by the note, and a write of the entry left the note in place.

**Fix.** The leader adds the note's delete to every attempt that writes the entry and is not the holder's (`LeasedEntries`). [Leases](../decisions/store/leases.md#whose-entry-it-is) has the alternatives. A `moveTo` thus ends the lease, and leaves an ordinary entry.

**Cost.** In a share that has had a lease under the present leader, each write takes one more look-up, and writes of notes and leased entries leave the quickest path. That was not measured. A holder's own `put` ends its lease unless the transaction requires the lease. At first [a read of the note passed for proof](a-write-after-a-look-at-the-note-is-deleted-with-the-lease.md).

**Test.** `LeaseTest.itsEndSparesAnotherWritersValue` and, in `leases.test.ts`, "a rival's put ends the lease, and outlasts its holder" failed before the fix. In the simulation, `LeaseAudit` overwrites leased entries, and demands after each commit that notes and leased entries agree in number.
