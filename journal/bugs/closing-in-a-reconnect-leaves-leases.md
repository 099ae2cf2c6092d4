# Closing a connection during a reconnect left its leases

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the clients.

**How it showed.** One server of three was killed, while 120 connections with leases of an hour closed one after another. Up to 15 keys stayed taken, in Java and TypeScript alike. Release 0.4.0 does the same.

**Cause.** The ends of the leases went only into the session that the connection had at that moment. [The earlier fix](closing-a-busy-connection-leaves-its-leases.md) gave up if there was none, or if it broke.

**Fix.** `Farewell` keeps those words. If it has no session, or loses it, it dials up to eight gateways at once, and tells each that welcomes it. It ends when one has read them, or all have failed. Nothing is dialled twice.

**Cost.** Java's `close` of a connection with leases takes about 1.5 s more if all gateways are silent, and a Node process stays for as long. If none can be reached, the leases run out by their time to live.

**Test.** `FarewellTest`, and "a connection ends its lease though it hears of a broken link" in `leases.test.ts`. Both failed before the fix.
