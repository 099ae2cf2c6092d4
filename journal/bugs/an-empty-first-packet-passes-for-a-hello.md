# An empty first packet lets a stranger end a server, or lock everybody out

Reports: X1 X3. Harm: security. State: fixed.

**How it showed.** After an empty packet, a connection without a token sent a hello of 38 MB, and four such ended a server. Fifty connections that sent only empty packets kept every place.

**Cause.** The port lifts its limits on a stranger after one packet. The gateway found no message in an empty one, and went on waiting for the hello.

**Fix.** Before the welcome, the gateway takes one packet, which must be the hello. Any other ends the connection before it is parsed.

**Cost.** None.

**Test.** `AccessTest.aStrangersFirstPacketMustBeItsHello`, which failed before the fix. `HostileClientsTest` now also sends the ten kinds of message and the command that it lacked. On real processes it no longer shows.
