# A packet in whose middle a session rests is in no account

Reports: none. Harm: crash. State: fixed.

**Found by** a tester of a server's limits.

**How it showed.** A reader held 4,000 shares in each of 70 sessions. Each sent one packet with 65,000 `Have` and 16 MB of padding. A server of 512 MB ran out of memory before the 30th.

**Cause.** The throttle stops in the middle of a packet whose messages walk through many shares. The packet then waited for half a minute. The port had stopped counting it when it was whole, and no budget had it.

**Fix.** Packets that wait count against their identity, in the budget that also has its unread replies (`Inbox`). If there is no room, they do not wait but are taken at once. So a bulk load, which has only a few such messages among its large ones, keeps its session.
A session that needs this for over 256 such messages in one rest is ended, or it could freeze the gateway again.

**Cost.** While its identity has no room, a session can have 256 more such messages taken before each rest, and rests longer for it. No format changes.

**Test.** `LimitsTest.packetsThatWaitThroughARestAreLimitedForTheIdentity`. `aBulkLoadKeepsItsSessionThoughItsPacketHasNoRoomToWait` guards the honest case. With the tester's script, the server now takes all 70 packets, and an honest writer has no failure. A load of 60 commits of 55,000 writes each, by a client with 4,000 open shares, kept its session on a server of 384 MB.

**Review.** A tester ran the first case again on a real server, which took all 70 packets. On a server of 256 MB, Java clients with 4,000 open shares each made 138 commits of 1 MB and 25,855 small ones, with no failure and no new connection.
