# Browsers on a secured port

**Status: current.**

## The problem

Chromium could not connect to a secured cluster at all. Clients and servers share one port, so the server asked every caller for an optional certificate, and Chromium cancels a WebSocket whose server asks for one. Firefox and Node go on without, and the tests of a secured cluster used Node, so nobody saw it.
Two smaller faults had the same effect: Netty's default of 8 KB for headers, whose failure was answered as 404, and a query in the address, which was compared with the path.

## Options

| Option | Verdict |
|---|---|
| A second port for servers | It works, but changes every configuration, firewall and chart. |
| Ask for the certificate after the handshake | TLS 1.3 has that, but the JDK does not. |
| Tell servers by an ALPN name | The JDK's callback for it runs after the engine's settings have been copied, so it would need a parser of our own for the first message. Not built. |
| Tell servers by a server name (SNI) | **Chosen.** Netty's `SniHandler` picks the context in one call. The name is under `.invalid`, so no browser can send it. Servers sent no name before, so no proxy can have routed by it. |

The name proves nothing. It only decides whether the certificate is asked for, and the check of that certificate is as before.

Headers may have 64 KB, which is twice what nginx takes by default, and the watchdog's allowance for a stranger grows by that much only for HTTP. Those bytes count against the port's quota like any others.

## Evidence

`examples/console/test/secured.test.ts` has two consoles in Chromium, with 12 KB of cookies and a query, that move containers on three secured servers while the leader is killed.

# Private folders

A folder that the server made itself was readable by everybody, with the cluster's secret in it. Refusing such a folder, as PostgreSQL does, would stop existing clusters and volumes whose root belongs to somebody else. So files are created with mode 0600, and the folder is set to 0700 at each start if it is the server's user's.
A sticky folder is left alone, or a trial in `/tmp` as root would lock everybody else out of it.
