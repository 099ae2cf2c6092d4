# A client without TLS sends its token in the clear

Reports: X20. Harm: security. State: fixed.

**Found by** the reviewer of security.

**How it showed.** With a token and no authority, both clients and the command line wrote the token to a plain socket.

**Cause.** Nothing checked. The server refuses such a connection, but only once the token has crossed the network.

**Fix.** Java's `connect` throws if it has a source of tokens and no TLS. TypeScript takes no token but an empty one unless all addresses are `wss:`.

**Cost.** A program that gave a token to a cluster without security must stop doing so.

**Test.** `SettingsTest.aTokenIsNeverSentWithoutTls`, which failed before the fix, and 'a token is never sent without TLS' in `tokens.test.ts`. 'is given a new token once' in `shortcuts.test.ts` now dials `wss:`, and checks the same. On real processes it no longer shows.

**Review.** A second person read where the command line, the Spring starter and TypeScript's shortcuts get their tokens and addresses, and reran the reproduction. It held. The changed test in `shortcuts.test.ts` differs only in its address.
