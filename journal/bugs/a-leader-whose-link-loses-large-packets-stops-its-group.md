# A leader whose link lost large packets kept the lead, and its group served nobody

Reports: none. Harm: hang. State: fixed.

**Found by** a tester of the servers' core. 0.6.0 has it too.

**How it showed.** All packets of over 1,400 bytes to and from the leader's host were dropped, as with a wrong MTU. No commit of 3 KB passed in 70 s, and no election was held.

**Cause.** [A way round](a-path-that-loses-large-packets-fails-every-commit.md) mends one such path, but here all ways end on the same link. Raft's heartbeats are small, so the followers stayed content.

**Fix.** Servers already tell each other whom they miss. A leader that has had no sound paths to a majority of its voters for 2 s hands over. Only a voter that has such paths is handed a lead, so it does not come back, and nothing moves if all links are bad.

**Cost.** The paths must first be found bad, and that takes large packets that fail. In the tester's run that took about 10 s, in which 26 calls ended as unknown. All of the next 671 committed. At 200 to 300 calls a second, a later tester saw 1,200 to 2,200 fail in about 20 s.

**Test.** `SlowServerTest.aServerWhoseLinkLosesLargePacketsLeadsNothingUntilItIsMended` failed before. `noLeadMovesIfAllLinksAreBadOrOneIsForAMoment` guards the other side.
