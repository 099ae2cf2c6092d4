# Cluster time goes back after a blackout

Reports: B2. Harm: wrong answer. State: fixed.

**Found by** the reviewer of answers from stale state.

**How it showed.** After a blackout, the only group that could elect a leader had been down for five minutes before it. Running processes were refused, and `resolve` said that a committed id was of another cluster.

**Cause.** A starting server learned the time only from groups that had a leader.

**Fix.** Each store saves the cluster time every second, and starts its clock from that. An id is called foreign only once every store has been heard since the server started, and until then `resolve` finds the cluster unavailable. If no store that ran in the later time is back, nothing can know that time, and processes that saw it are refused until one returns.

**Cost.** One small fsync a second on each store, which no commit waits for. The folder's format.

**Test.** `ClockOfAReturningGroupTest`, which is the first reproduction. Its three tests failed before the fix.

**Review.** A second person read it, and tried five minutes in which only the gateways ran, followed by a blackout. A process that had run on could commit and resolve its ids.
