# Turns lose their place, and only given gateways are tried, in TypeScript

Reports: K43. Harm: broken promise. State: partly fixed.

**How it showed.** From reading. A turn that met a doubt went to the back of the queue, and quick calls waited in their process behind a slow one. A body of 10 s costs the session. A gateway that was not given is never tried.

**Cause.** A wait for a doubt dropped the rank. A slow call held its process's line. A body blocks the only thread, so no probe is sent. The message that names other gateways is not used for dialling.

**Fix.** The rank is kept, and a call whose body took over 250 ms holds no line. The other two were not tried. After a body of 10 s the attempt is sent in a new session, and keeping the old one needs a gateway that allows for a long turn. Other gateways should be dialled as far as the option `shortcuts` allows, after a whole pass over the given ones has failed.

**Cost.** None.

**Test.** `kept-places.test.ts`, "a turn that meets a doubt keeps its place" and "a quick call does not wait in its process behind a slow one", which failed before the fix. `routes.test.ts`, "a process whose given gateway has died", is expected to fail, and so is `long-transactions.test.ts`, "a process keeps its session through a body of over 10 s".

**For users.** The TypeScript client reconnects only to the gateways that it was given, and a transaction's body that runs for 10 s makes it reconnect.
