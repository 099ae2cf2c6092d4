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

**Review.** A tester read the change and reran the case on real servers: two commits of 2 MB took 20 and 19 s, and the gateway sent 8 MB for each. The case without a cut was run side by side on the builds before this fix and its two neighbours, and after them.
Both committed 12 of 12, mostly in 13 to 14 s and in 23 s at worst. With starved cores the new build committed 5 of 5, and the old one ended unknown in 2 of 3, so such an outcome is no regression. The probable cause is the rig, which limits the size of bursts
only after the connections are made. Four of those 12 on each side had that mended and starved cores, and took 14 to 18 s. A cut of 0.9 s in mid-transfer gave 17 s on both builds. On both, a gateway still sends such a commit about three times.
