# Repeats swamp a narrow path that goes through a third server

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the fix for narrow links between servers.

**How it showed.** A gateway's path to a leader was cut, and each server's link carried 8 Mbit/s. A commit of 2 MB made the gateway send over 30 MB, and ended as unknown after 30 s.

**Cause.** A sender [repeats nothing large that is on its way](repeats-swamp-a-narrow-link-between-servers.md), but it asked that only of the direct path. Nothing went ahead on a way round, either.

**Fix.** For the first half of the way, `Paths.isCarrying` asks about the third server's mailbox. For the second, that server tells the sender with each heartbeat that it is still passing the parcel on (`Forwarding`).
What is sent ahead now goes ahead on both halves.

**Cost.** The protocol between servers has one more message, and a flag in `Forward`. A large parcel that the third server loses is repeated up to 0.8 s later than before.
As on a direct path, a gateway may still send a part again while the leader replicates the first copy, or while the vote waits behind the feed.

**Test.** `NarrowServerLinkTest.aLargeCommitIsNotRepeatedOnARelayedPath` and `aLargeCommitIsNotRepeatedWhileTheThirdServerPassesItOn`, which fail without the fix. In the tester's case on real servers, the gateway sent 8 MB and the commit took 19 s.
