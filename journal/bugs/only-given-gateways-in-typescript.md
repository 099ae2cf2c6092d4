# The TypeScript client tries only the gateways that it was given

Reports: K43. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** From reading. A program whose given gateways had died stayed disconnected beside a working cluster. [Another page](turns-and-gateways-in-typescript.md) has the rest of this report.

**Cause.** The messages that name the cluster's gateways were not used for dialling.

**Fix.** With `shortcuts: 'toAnyGateway'`, the default in Node, it dials them once every given address has failed. They may all be out of its reach, so they take turns with the given ones.
It dials them with `wss:` if any given address has that, and a token is only ever taken if all have. An advertised address that is more than a host and a port is ignored. A browser keeps to the given addresses, unless the option says otherwise.

**Cost.** A program in Node that must keep to a proxy has to say so. If it does not, its way back to the proxy takes up to a dial longer.

**Test.** In `routes.test.ts`, "a process whose given gateway has died…" and "a gateway that was not given is dialled with TLS…" failed before the fix. Two more hold what must not change.

**Review.** A second person read the change for a token that could go unprotected, and found none. A token demands `wss:` of every given address, and then each learned one has it too. The browser tests pass.
