# An empty first packet lets a stranger end a server, or lock everybody out

Reports: X1 X3. Harm: security. State: fixed.

**Found by** the reviewer of security.

**How it showed.** After an empty packet, a connection without a token sent a hello of 38 MB, and four such ended a server. Fifty connections that sent only empty packets kept every place.

**Cause.** The port lifts its limits on a stranger after one packet. The gateway found no message in an empty one, and went on waiting for the hello.

**Fix.** Before the welcome, the gateway takes one packet, which must be the hello. Any other ends the connection before it is parsed.

**Cost.** None.

**Test.** `AccessTest.aStrangersFirstPacketMustBeItsHello`, which failed before the fix. `HostileClientsTest` now also sends the ten kinds of message and the command that it lacked. On real processes it no longer shows.

**Review.** A second person reran both reproductions, which no longer show, and then attacked the bookmarks that a hello may now carry. A real server took 900 hellos with extreme groups, eras, indexes and views, and 1,500 sessions that each named 254 groups which do not exist. It neither stopped nor failed a bystander's commit. While a stranger sent 4,000 hellos with forged tokens in 15 s, an admin was always welcomed within 0.6 s.
