# A leader whose large messages do not get through keeps its place

Reports: none. Harm: hang. State: partly fixed.

**Found by** a tester of the fix for narrow links between servers.

**How it showed.** Packets of over 1,000 bytes from one store were dropped, and one commit of 90 KB then stopped the group that it led. When that store's link only fell to 2 Mbit/s, a commit of 3 MB had the group refuse all calls for 32 s or more. Before [that fix](a-large-commit-sets-off-elections.md), another server took over in both cases.

**Cause.** The leader's beats take a second connection while a large message is on its way, so its followers see no reason for an election.

**Fix.** Nothing goes ahead once the first connection has had no answer for 0.3 s. That mends the first case.
The second is open, and no fix was tried. `SlowLeaders` could count the age of a round that has not ended. The older fix stays, since without it a large commit on links that are all narrow sets off elections for as long as it is repeated.

**Cost.** A narrow link that also stands still for 0.3 s may set off an election.

**Test.** `NettyMeshTest.smallMessagesStopGoingAheadWhileTheLargeOnesGetNowhere`, which failed before the fix. On real servers, all calls of the first case now commit. `NarrowServerLinkTest.aLeaderWhoseLinkAloneIsNarrowGivesWayToAnother` is expected to fail.

**Review.** A tester reran the first case on real servers, with and without TLS, and all calls committed. A commit of 5 MB at 20 Mbit/s still took under 15 s, and an empty server still fetched 60 MB at 40 Mbit/s in 23 s.
Five more commits of 3 or 5 MB, on links of 8 to 20 Mbit/s with queues of up to 350 ms or 3% loss, ran once each before and after the fix. They took 9 to 30 s before and 9 to 33 s after, with no storm of elections. The second case was not run.

**For users.** If only a leader's own link falls to a few Mbit/s, a commit of some megabytes makes its group refuse all calls until it has got through, although another server could take over.
