# A put of the value that a leased entry has is deleted with the lease

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the clients.

**How it showed.** A supervisor read a leased entry and put the same value, to make it permanent. The put was confirmed, and the entry went when its holder closed the lease.

**Cause.** Both clients send nothing for a put that leaves a key, which they have read, as it is. So the leader saw no write that would [end the lease](the-end-of-a-lease-deletes-anothers-value.md).

**Fix.** They send it if the entry has a note, or its share is not open. A note that comes after the snapshot comes with a write of the entry, which has been read. Other such puts still make no commit, as a watcher that writes back what it sees would otherwise never rest.

**Cost.** In a share that is not open, such a put is now a commit. A client of 0.4.0 still sends nothing, which no server can mend.

**Test.** `LeaseTest.alsoIfThatValueIsTheHoldersOwn`, and "a put of the value that it has read ends the lease" in `leases.test.ts`.
