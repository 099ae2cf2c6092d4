# The console's map jumps during a drag

Reports: none. Harm: broken promise. State: fixed.

**Found by** the browser tests in CI.

**How it showed.** The test "a confirmed move that the page has not received" failed now and then, because its drag made no move. We first guessed at a race in the client, and at a busy machine. Both were wrong.

**Cause.** The header names each colleague, and wrapped to a second line when there were four. The map then moved by 40 pixels, and again whenever a colleague's label grew or shrank. The test met that when the leases of two closed pages had not yet ended, which is likelier on a fast machine. A planner could so have dropped a container in the wrong slot. A log of the map's bounds beside the pointer's events showed it.

**Fix.** The header and the cluster panel have fixed heights. The colleagues, the finder's answer and the servers scroll within them.

**Test.** `console.test.ts`, "the map stays under the pointer while the header and the cluster panel change". The test that failed is unchanged.
