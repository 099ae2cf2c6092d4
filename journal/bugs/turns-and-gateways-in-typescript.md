# Turns lose their place in TypeScript

Reports: K43. Harm: broken promise. State: partly fixed.

**How it showed.** From reading. A turn that met a doubt went to the back of the queue, and quick calls waited in their process behind a slow one. A body of 10 s costs the session. The gateways that were not given have [their own page](only-given-gateways-in-typescript.md).

**Cause.** A wait for a doubt dropped the rank. A slow call held its process's line. A body blocks the only thread, so no probe is sent.

**Fix.** The rank is kept, and a call whose body took over 250 ms holds no line. The long body was not tried. After a body of 10 s the attempt is sent in a new session, and keeping the old one needs a gateway that allows for a long turn.

**Cost.** None.

**Test.** `kept-places.test.ts`, "a turn that meets a doubt keeps its place" and "a quick call does not wait in its process behind a slow one", which failed before the fix. `long-transactions.test.ts`, "a process keeps its session through a body of over 10 s", is expected to fail.

**For users.** In the TypeScript client, a transaction's body that runs for 10 s makes it reconnect.
