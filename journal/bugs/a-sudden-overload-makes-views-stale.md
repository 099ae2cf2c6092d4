# At the onset of a crushing overload, views go stale and calls are refused for it

Reports: L6. Harm: broken promise. State: fixed.

**Found by** a reviewer of [the fix for busy gateways](busy-gateways-leave-views-behind.md).

**How it showed.** In the simulation, 30 processes began at once to send about twice what their gateway could read. Views became 6 s old, and most processes gave up their sessions.
In the first 7 s, about 4,000 calls were refused as `STALE_VIEW` and 400 as `UNAVAILABLE`.

**Cause.** A process's limit falls only when attempts come back, or when `HoldBack` comes with a pulse. Both waited behind the flood, which went on meanwhile.

**Fix.** In both clients, new calls wait in the process while a probe is half a second later than the session's quickest, but for four in flight. The limit itself is not touched, so a mere stall of the gateway leaves nothing behind.
In the same story views now become 3 s old, no session is given up, and nothing is refused but as overload. It was not run on real servers.

**Cost.** On a link whose round trip grows by half a second within one session, and stays so, a process has only four new calls in flight.

**Test.** `BusyGatewayTest.theOnsetOfACrushingOverload…`, and "new calls wait in the process while the gateway is behind with its probes" in `overload.test.ts`.

**Review.** A tester read the Java side, and paused a real gateway seven times for about a second under 120 callers. No answer was wrong, and the rate of commits came back. That was no crushing overload, and TypeScript was not tried.
