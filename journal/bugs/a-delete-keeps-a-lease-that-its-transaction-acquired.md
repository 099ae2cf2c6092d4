# A delete did not end a lease that its own transaction had acquired

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the Java client.

**How it showed.** One transaction acquired a slot, deleted it, and moved a container there. The end of the lease then deleted the container. In both clients, `isHeld` also stayed true after a delete and a put.

**Cause.** The leader spared any note that the attempt wrote, in whatever order.

**Fix.** A delete ends the lease unless the note is written after it. `LeaseNote.endedBy` says so for the leader and the Java client, and TypeScript has the same rule.

**Cost.** One more pass over the writes of an attempt that concerns a lease.

**Test.** `OwnWritesTest` and `leases.test.ts`.
