# A feed that lives through a recovery gives positions that are then refused

Reports: a trial on real processes. Harm: wrong answer. State: fixed.

**Found by** a tester, in [trials on real processes](../runs/0.4.0/trying-the-feed.md).

**Seen.** A running consumer moved over to a cluster that was recovered without loss, was told of the gap, accepted it, and went on. Every position that it stored from then on named the old cluster, so at its next start `seek` refused it.

**Cause.** A feed took the cluster's id once, when it was opened. Both clients did.

**Fix.** At first it asked the connection each time. Positions now name the cluster in which the history began.

**Tests.** `FeedTest.consumersGoOnFromTheirPositionsAfterRecoveriesAndAreNotYearsBehind`, and the last one in `feed.test.ts`.
