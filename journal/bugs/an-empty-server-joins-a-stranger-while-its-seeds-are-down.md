# An empty server joins another cluster while its seeds are down

Reports: none. Harm: broken promise. State: fixed.

**Found by** a review of [the limits in the manual](../runs/0.5.0/limits-of-the-promises.md). It was shown on the heartbeats alone, and not on real servers.

**How it showed.** A server starts empty, 2 s before the seed that has its cluster. A gateway of an earlier cluster at that address still runs, and the server takes that one's directory. Its own cluster then refuses it.

**Cause.** [An earlier fix](an-empty-server-joins-another-cluster.md) waited only 1.5 s for the seeds, because the force needed that. The force has since been deleted.

**Fix.** Another server is believed only once all seeds have been up and empty for 1.5 s. The configuration then names no cluster at all, and one that lists this server is the only one that can be its own.

**Cost.** An empty server waits while any seed is down and none offers a cluster. If such a seed is gone for good, the operator must correct `[seeds]`.

**Test.** `HeartbeatsTest.itWaitsForASeedThatIsDownHoweverLongAnotherServerGreetsIt` and the one after it.
