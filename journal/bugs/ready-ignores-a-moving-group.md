# `/ready` ignores a group that is moving

Reports: H1. Harm: lost data. State: fixed.

**Found by** the reviewer of the host.

**How it showed.** A move was left open, as its newcomer had died. The three voters were given empty folders in turn, each after the one before had answered 200. Each answered at once, and the group was lost.

**Cause.** `LocalReplicas.isCaughtUp` left out every group that was moving. That was meant for the newcomer, but it also excused the voters. It also judged by whatever copy of the directory the server had.

**Fix.** A store is ready only if it is a voter that has caught up in every group of which it is a holder, by a directory that it has read from the leader in this run, or a later one.
A newcomer is excused only if the move began during its present run, and only until it has voted. So a drain does not make all the other servers unready at once.

**Cost.** A store that starts while the directory has no leader is not ready. A server that gives up a replica is unready from the moment that it stops voting until the move has settled, which is a few ticks as a rule.

**Test.** `ReadinessTest`, whose three stories failed before the fix. The first two are the first reproductions. On real servers, the rollout that lost the group now keeps all 1,000 keys.

**Review.** A second person read the fix for a newcomer that is made a voter without hearing of it, a stale copy of the directory, and a cold start, and found no fault.
