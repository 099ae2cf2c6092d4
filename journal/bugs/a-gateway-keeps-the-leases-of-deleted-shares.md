# A gateway keeps the leases of deleted shares

Reports: none. Harm: broken promise. State: fixed.

**Found by** a developer, in [a soak](the-heap-grew-in-a-soak.md).

**How it showed.** A process deleted a share each second, and then closed its lease in it. The gateway's heap gained two objects each time, for as long as the session lasted.

**Cause.** A session ignored every word on a share that it could not find, and so missed the close. The lease also went on counting against the room for open shares.

**Fix.** Any word on such a share makes the session forget the lease.

**Cost.** None.

**Test.** `LeaseTest.aGatewayForgetsThoseThatAreClosedAfterTheirShareHasGone` fails without the fix.
