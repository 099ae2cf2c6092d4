# A new leader writes a checkpoint for a follower that lags by seconds

Reports: a run on real machines. Harm: hang. State: fixed.

**Found by** a frozen leader at full `peak`, while one follower's host withheld most of its time.

**How it showed.** The successor was elected in 0.45 s, and nothing committed for 10 s. It wrote a checkpoint of 814 MB, and the slow follower began to fetch that.

**Cause.** The Raft library looks for the end of a follower's log one entry for each round trip, so beyond 1,000 entries the leader chose a checkpoint. At full load that is a second or two of log, all of which the leader still had.

**Fix.** The leader asks about the follower's last entry directly, and goes back twice as far each time that the logs differ there. A checkpoint is offered only if its own log does not reach that far, or the follower's acknowledgements do not count yet, as after a restart.

**Test.** `FarBehindTest`.
