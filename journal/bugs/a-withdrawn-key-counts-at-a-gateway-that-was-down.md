# A withdrawn signing key counts again at a gateway that was down

Reports: issue 78. Harm: security. State: open.

**Found by** the tester of the operator's tools.

**How it showed.** A key left the `jwks-url` while one gateway was down. That restarted while the provider answered 503, and took a commit with a token of the key. The other gateways refused it.

**Cause.** A gateway goes on with its saved keys for an hour after their fetch, and gateways tell each other nothing of keys.

**What is left.** Gateways must pass on the latest key set, which changes the protocol. Using no saved keys would bring back [an outage at each restart](fetched-keys-do-not-outlast-a-restart.md).

**For users.** A gateway that was down when a key left the `jwks-url`, and starts while the provider fails, takes that key's tokens for up to an hour after its last fetch. Delete `fetched-token-keys` from its data folder before you start it.

**Test.** `WithdrawnKeyTest` is expected to fail.
