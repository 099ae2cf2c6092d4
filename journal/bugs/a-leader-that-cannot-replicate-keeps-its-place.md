# A leader whose large messages do not get through keeps its place

Reports: none. Harm: hang. State: fixed.

**Found by** a tester of the fix for narrow links between servers.

**How it showed.** Packets of over 1,000 bytes from one store were dropped, and one commit of 90 KB then stopped the group that it led. When that store's link only fell to 2 Mbit/s, a commit of 3 MB had the group refuse all calls for 32 s or more. Before [that fix](a-large-commit-sets-off-elections.md), another server took over in both cases.

**Cause.** The leader's beats take a second connection while a large message is on its way, so its followers see no reason for an election.

**Fix.** Nothing goes ahead once the first connection has had no answer for 0.3 s. That mends the first case.
For the second, a leader whose appends have been on their way for 0.9 s without a commit has its followers time 1 MB of ballast between them (`LinkTrials`). It steps down if they twice prove eight times as quick,
and is not handed the lead for a minute. Whoever has passed such a trial asks for none until it has had no stall for 9 s, so links that are quick only for a burst do not pass the lead round.
The age of an unfinished round would not have done: it is the same when all links are narrow, where an election only begins the transfer anew. A handover would wait for the very appends that crawl.

**Cost.** A narrow link that also stands still for 0.3 s may set off an election. The protocol between servers has four more messages. When all links are narrow, each trial wastes a piece or two of ballast.
A leader whose link carries a full append to each follower within about 1.4 s (some 25 Mbit/s with three replicas) keeps its place, and so does one whose followers are under eight times as quick.

**Test.** `NettyMeshTest.smallMessagesStopGoingAheadWhileTheLargeOnesGetNowhere` and `NarrowServerLinkTest.aLeaderWhoseLinkAloneIsNarrowGivesWayToAnother`, which failed before their fixes. The tests after the latter
cover the rest, bursts and slow receivers. On real servers, all calls of both cases now commit, the second at 2 and 8 Mbit/s. With all links at 2, 8 or 20 Mbit/s no leader gave way.

**Review.** A tester reran the first case on real servers, with and without TLS, and all calls committed. A commit of 5 MB at 20 Mbit/s still took under 15 s, and an empty server still fetched 60 MB at 40 Mbit/s in 23 s.
Five more commits of 3 or 5 MB, on links of 8 to 20 Mbit/s with queues of up to 350 ms or 3% loss, ran once each before and after the fix. They took 9 to 30 s before and 9 to 33 s after, with no storm of elections. That was before the fix of the second case.

**Review.** A tester read the second fix and ran it on real servers. At 2 Mbit/s the leader gave way, and a commit of 3 MB took 6 s. With commits of 1 to 3 MB on fast links, no leader gave way in 18 s each of a starved leader, starved cores,
a stuttering leader, one slow disk and three slow disks, though there were ordinary elections. `LargeTransactionTest` passed five times out of five on busy cores. Under a recorded load, a leader gave way in two of three narrow spells, and no data was lost.
In a second such run, on overloaded cores, it gave way in none of three, and ordinary elections returned the lead to it. The cause of that was not examined.
